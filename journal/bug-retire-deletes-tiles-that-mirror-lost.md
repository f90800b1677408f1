# Retirement deleted the only copy of tiles that the mirror had lost

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The bucket lost 43 data tiles and kept its checkpoint. `shard retire` passed at once, and the nodes then deleted those tiles.
- **Cause:** The command [compared only the checkpoint](bug-retire-deletes-unmirrored-entries.md), and the sequencer's listings are up to 6 hours apart.
- **Fix:** The command has the sequencer begin a listing of the final tree, with its issuers, and waits until one has ended without an error.
- **Cost and limits:** One second per 1,000 tiles, and an interruption or a failover starts it again. A loss after the first run of the command is not detected, because the nodes then stop mirroring the shard.
  A second listing would only move that time: the purpose of the command is to leave the mirror with the only copy.
- **Test:** `TestRetirementWaitsForATileThatTheMirrorHasLost`. `TestSecondRunOfRetireKeepsATileThatTheMirrorHasLost` is the expected failure for a later loss,
  and `TestRetirementWaitsForATileThatTheMirrorHasAltered` for an object with other content, which a listing cannot show.

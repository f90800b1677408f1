# Retirement deleted the only copy of tiles that the mirror had lost

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The bucket lost 43 data tiles and kept its checkpoint. `shard retire` passed at once, and the nodes then deleted those tiles.
- **Cause:** The command [compared only the checkpoint](bug-retire-deletes-unmirrored-entries.md), and the sequencer's listings are up to 6 hours apart.
- **First fix:** The command had the sequencer list the final tree's objects. That left two losses. A listing does not show an altered object. And after the first run,
  `apply` takes the shard off the nodes, so nothing repaired a tile that was lost before the second run deleted the last copy.
- **Fix:** Both runs have the storage nodes download every tile and issuer, in ranges of 262,144 entries that the command hands out. A node that has the shard compares the bytes with its
  own, which it checks against the tree, and uploads what differs. In the second run no node has the shard, so they verify against the tombstone's root hash, and the command refuses on any damage.
  The listing on request is deleted.
- **Rejected:** `fsck` on the operator's machine, through a node that relays the objects. It needs the least code, but sends the whole log over the operator's link.
- **Cost and limits:** Two downloads of the shard. With 32 requests in flight at 120 ms, and two requests for each 256 entries, a node verifies about 30,000 entries a second (computed, not measured). An interruption starts it again.
  No hash covers an entry's chain, so the second run accepts a chain that was replaced by other issuers of the bucket. A loss during or after the second download is not detected: the command's purpose is to leave the only copy there.
- **Tests:** `TestRetirementWaitsForATileThatTheMirrorHasLost`, `TestRetirementWaitsForATileThatTheMirrorHasAltered`, `TestSecondRunOfRetireKeepsATileThatTheMirrorHasLost`
  and `TestEveryMissingOrAlteredObjectIsFoundAndReplaced`.

# `shard retire` trusted a sequencer without a mirror

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The mirror was behind, and only the sequencer's file lacked it, or every node had the runbook's temporary `mirror: none`. `shard retire` did not wait, and its second run deleted the only copies.
- **Cause:** The command asked only the sequencer whether a mirror exists.
- **Fix:** If the sequencer has none, the other sequencer nodes are asked. One with a mirror causes a refusal, and the command waits for one that does not answer, unless it is drained.
  If no node has the mirror, a temporary removal looks like a permanent one. The head shows that the shard has had a mirror, so the command refuses unless it has `--without-mirror`.
- **Limits:** A mirror that was removed before the upgrade to this release may have left no trace in the head.
- **Cost:** Without a mirror, the first run needs every sequencer node that is not drained. The second run already needed every node.
- **Tests:** `TestRetirementFailsIfOnlyAnotherNodeHasTheMirror` and `TestRetirementFailsIfTheMirrorWasRemoved`, in which the shard was retired before.

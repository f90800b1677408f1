# `apply` replaced every seed at once

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** It installed all bundles, restarted nothing, and failed in every repetition. Moved lock roles formed a second cluster.
- **Cause:** It looked for the cluster only at the new seeds.
- **Fix:** If only the installed seeds answer, it refuses before any host changes.
- **Elsewhere:** See bug-apply-never-restarts-unjoined-node.md.
- **Cost:** The change takes several runs.
- **Test:** `TestApplyRefusesToReplaceEverySeed`.

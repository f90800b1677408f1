# `apply` started a second, empty cluster on hosts without bundles

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Every node was replaced in one edit of the cluster file, or every host was reinstalled and its volume not mounted yet. `apply` started an empty cluster with the log's keys.
- **Cause:** The guards examined only hosts with an installed bundle.
- **Fix:** Unless the directory [shows a first installation](bug-shard-created-twice.md), `apply` also inspects the other hosts' directories, and counts the empty ones.
- **Cost:** A rebuild on new hosts, a first installation from a restored backup, and adding over f hosts to a stopped cluster need `--allow-outage`.
- **Test:** `TestApplyFoundsNoSecondClusterOnHostsWithoutBundles`.

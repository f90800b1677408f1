# The advice to change one `data_directory` per run started the other nodes empty

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** All directories of a stopped cluster were renamed. `apply` demanded one host per run, and then also started the other two on their former paths. The shards halted.
- **Cause:** `apply` could not distinguish a renamed directory from a copy, and started every stopped node without a look at its directory.
- **Fix:** The hosts [report their directories](bug-guards-skipped-without-connection.md). Any number of hosts may change to an original, if the former path has no data, which would be newer.
  `apply` refuses to start members on more than f hosts with an empty directory, unless this may be a first installation: no answering node stores a shard, or none answers, no host has data and `log-keys/started` is absent.
- **First attempt:** It required a host with data, so that a first installation can be repeated. Another independent tester renamed every directory, and all nodes started empty. It also skipped the check while one node was running.
- **Cost and limits:** The file appears with the first `apply` of this release that reaches a node. The refused start needs `--allow-outage`, also after a first deployment that was interrupted and then stopped. A host with an earlier release is not counted as empty.
- **Tests:** `TestApplyStartsAStoppedClusterOnRenamedDirectories`, `TestApplyStartsNoEmptyMajorityBesideARunningNode`, `TestApplyResumesAFirstInstallationThatStartedNoNode`.
- **Later:** All-empty hosts still looked like a first installation after an upgrade, or beside a running empty node. That has [its own fix](bug-shard-created-twice.md).

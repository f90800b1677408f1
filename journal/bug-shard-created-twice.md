# A shard was created a second time after every disk had gone

- **Found by:** Independent testers of the operator's tools.
- **Symptom:** No data volume was mounted, and one node was running on its empty path, or the operator's directory came from f1036ee. `apply` started all nodes empty, `status` advised `shard create`, and with
  `outside_evidence: none` that signed size 0 after size 5.
- **Cause:** Only the cluster knew that the shard existed, and an emptied cluster looks like a new one.
- **Fix:** `init` writes a marker to the operator directories when it first stores a key, and a command that creates or sees the shard deletes it. `shard create` needs the marker or `--confirm SHARD`.
  `apply` assumes a first installation only while every key has its marker.
- **Rejected:** A record of each creation. Directories of earlier releases have none, and the key backup is made before `shard create`, so both would have permitted the fork.
- **Elsewhere:** A cutover from a stopped source could also be repeated on an emptied cluster, and follows the same rule. A rebuild from the mirror signs nothing, and is exempt. `dev` deletes its markers too.
- **Cost and limits:** A shard that was listed, but not created, before an upgrade or a restore of the keys needs `--confirm`. A copy of the operator directory keeps its marker if it is read-only, or has not been used since another copy created the shard.
  A directory that is initialized from only a private key takes that key for a new one. `TestSuppliedKeyThatHasSignedPermitsNoSecondCreation` is its expected failure. A mirror still refuses these creations.
  Giving no marker to a supplied key was rejected: its `imported: false` already states that it has never signed, and every first installation with one would need `--allow-outage` and `--confirm`, which a repetition would then have too.
- **Open:** Another independent tester restored a backup of the whole directory from before the creation, and forked an emptied cluster. `apply` no longer advises backing up the operator directories, but such a copy still permits it;
  `TestEarlierCopyOfOperatorDirectoryPermitsNoSecondCreation` is an expected failure. Binding the marker to its inode was rejected: operators and importers work with copies, so every creation would need `--confirm`.
- **Tests:** `TestShardIsNotCreatedAgainAfterEveryDiskIsLost`, `TestShardIsNotImportedAgainAfterEveryDiskIsLost`, `TestApplyRefusesEmptyDirectoriesBesideARunningEmptyNode`, `TestApplyRefusesAllEmptyDirectoriesAfterAnUpgrade`.

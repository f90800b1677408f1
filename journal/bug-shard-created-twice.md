# A shard was created a second time after every disk had gone

- **Found by:** Independent testers of the operator's tools.
- **Symptom:** No data volume was mounted, and one node was running on its empty path, or the operator's directory came from f1036ee. `apply` started all nodes empty, `status` advised `shard create`, and with
  `outside_evidence: none` that signed size 0 after size 5.
- **Cause:** Only the cluster knew that the shard existed, and an emptied cluster looks like a new one.
- **Fix:** `init` writes a marker to the operator directories when it first stores a key, and a command that creates or sees the shard deletes it. `shard create` needs the marker or `--confirm SHARD`.
  `apply` assumes a first installation only while every key has its marker.
- **Rejected:** A record of each creation. Directories of earlier releases have none, and the key backup is made before `shard create`, so both would have permitted the fork.
- **Elsewhere:** A cutover from a stopped source could also be repeated on an emptied cluster, and follows the same rule. A rebuild from the mirror signs nothing, and is exempt. `dev` deletes its markers too.
- **Cost and limits:** A shard that was listed, but not created, before an upgrade or a restore of the keys needs `--confirm`.
- **Second report:** A backup of the whole directory from before the creation still had its marker, and a directory that was initialized from only a private key took that key for a new one. Both forked an emptied cluster without outside evidence.
- **Second fix:** The marker holds its own inode number and birth time, like the marker of a data directory, and is emptied before its deletion, for hard links. A supplied key gets an empty marker. An empty or copied marker suffices only if
  every sequencer node that answers has a mirror or a witness, which then refuses the second tree.
- **Rejected for it:** Requiring the original marker everywhere: operators and importers work with copies, so every creation would need `--confirm`, and a repetition would have it too. Requiring `--confirm` for every creation without
  outside evidence has the same flaw. No marker at all for a supplied key: its first installation would also need `apply --allow-outage`.
- **Limits:** A block-level snapshot of the workstation preserves the marker. So does an original directory that nobody uses after another one created the shard with `--confirm`, or a named operator's before the next `apply`.
  A new directory for an imported key cannot be told from a first migration.
- **Tests:** `TestShardIsNotCreatedAgainAfterEveryDiskIsLost`, `TestShardIsNotImportedAgainAfterEveryDiskIsLost`, `TestApplyRefusesEmptyDirectoriesBesideARunningEmptyNode`, `TestApplyRefusesAllEmptyDirectoriesAfterAnUpgrade`,
  `TestEarlierCopyOfOperatorDirectoryPermitsNoSecondCreation`, `TestSuppliedKeyThatHasSignedPermitsNoSecondCreation`.

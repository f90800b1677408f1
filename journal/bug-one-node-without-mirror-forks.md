# One file without the mirror let a rolled-back shard sign

**Found by.** An independent tester of the connectors.

**Symptom.** One of three nodes had missed the rollout of the mirror. After all volumes were rolled back, it completed the cold start, and two
certificates got index 1.

**Cause.** Only the file of the node that took over decided which sources were asked.

**Fix.** A cold start first asks the other standbys for their sources. It may lack a source only if a majority of the files does; without a majority
either way, the higher revision decides. It needs f other answers, unless that would exceed the nodes that must be running, or an operator runs
`recover`.

**Alternatives and other code.** Members' polls cannot carry the sources, because the bundle of a node without the sequencer role has no mirror.
Letting the highest revision decide would trust one file. A replicated setting would block `mirror: none` after a power cut, since settings change
only by commits. Creation and the dry run of an import had the same mistake, and use the same check. A node without the mirror can still take over
from a running majority, and the mirror then lags.

**Two later findings.** With two sequencer nodes and one down, the other's file still decided alone. It now needs the second file or `recover` if it has no mirror
although the head shows that the shard has had one. `TestOneOfTwoFilesDoesNotDeclineTheMirror` covers that fix.

Nothing in the head shows a witness, so that file could still omit one. Storing the sources in the head was considered, and not built: disks that are rolled back to before the witness was added
lack it too, as do those of `TestOneOfTwoFilesDoesNotDeclineAWitness`. A cold start or a creation now needs f+1 files, or those of all sequencer nodes if there are fewer. The former rule remains beside a running
member, which rules out a rollback (`TestMemberOfAPairRestartsBesideOneOfTwoSequencerNodes`). The rule also stops a lone file with a former endpoint, which a reviewer found. That test of the witness and `TestOneOfTwoFilesCreatesNoShard` failed before.

This costs availability with at most 2f sequencer nodes: if one of two stays down after a power cut, the shard needs `recover`, as for an absent member.
`TestOneOfTwoSequencerNodesColdStartsWithTheMirror` passed before, and is now an expected failure. The remaining node cannot tell whether the silent one has a further witness.

Two files of one revision with different endpoints for one bucket block each other until `apply` runs. A fix ignored the endpoints if the node's own mirror was
[current](bug-cold-start-ahead-of-mirror-forks.md). It was undone: an independent tester of outside evidence moved the mirror to another service, rolled the disks back, and forked the log
with one former file, because the abandoned bucket was current for those disks. Nothing shows that two endpoints are one service, so the refusal is right, and only
their case is ignored. `TestOneFileWithAFormerEndpointStartsNoShard` failed with the undone fix.

**Cost.** One round trip between nodes per cold start. Nodes of the previous release report no sources, so the check protects only upgraded clusters.

**Tests.** `TestOneFileWithoutMirrorSignsNothingAfterRollback`, `TestOneFileWithoutMirrorCreatesNoShard`, `TestMajorityOfFilesDeclinesSilentMirror`,
and `TestOneFileWithoutMirrorSkipsNoColdStartCheck` on real processes. The tester's script passes.

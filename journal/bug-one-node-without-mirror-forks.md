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
although the head shows that the shard has had one. Nothing in the head shows a witness, and always requiring both nodes would stop every such cold start, so
`TestOneOfTwoFilesDoesNotDeclineAWitness` is an expected failure. `TestOneOfTwoFilesDoesNotDeclineTheMirror` covers the fix.

Two files of one revision with different endpoints for one bucket block each other until `apply` runs. A fix ignored the endpoints if the node's own mirror was
[current](bug-cold-start-ahead-of-mirror-forks.md). It was undone: an independent tester of outside evidence moved the mirror to another service, rolled the disks back, and forked the log
with one former file, because the abandoned bucket was current for those disks. Nothing shows that two endpoints are one service, so the refusal is right, and only
their case is ignored. `TestOneFileWithAFormerEndpointStartsNoShard` failed with the undone fix.

**Cost.** One round trip between nodes per cold start. Nodes of the previous release report no sources, so the check protects only upgraded clusters.

**Tests.** `TestOneFileWithoutMirrorSignsNothingAfterRollback`, `TestOneFileWithoutMirrorCreatesNoShard`, `TestMajorityOfFilesDeclinesSilentMirror`,
and `TestOneFileWithoutMirrorSkipsNoColdStartCheck` on real processes. The tester's script passes.

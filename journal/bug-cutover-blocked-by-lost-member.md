# One lost node blocked a cutover

Found by an independent tester of migration.

**Symptom.** A member died while the tail was staged. The cutover waited for it despite two spare hosts, and advised `recover`, which refuses imports.

**Cause.** A repetition never chose another write set.

**Fix.** If no node reports a head, a repetition replaces the silent members once, and keeps a majority of the first set. Both sets then share f+1 members, so either finds what the other has committed. Otherwise the error says to start an empty node with the lost name.

**Related code, cost and limits.** **Still open:** a member that dies after another has stored the first head, and a second loss, need that manual step. The simulation covers the replacement; the Spin model does not.

**Test.** `TestCutoverReplacesLostMember`, `TestReplacedMemberCannotCommitItsImportedHead`. `TestCutoverSurvivesMemberLostAfterFirstHead` is an expected failure.

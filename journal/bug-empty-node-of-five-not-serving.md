# Open: with `write_set_size: 5`, an emptied node is not `serving` until it has its segments

**Found by** an independent tester of storage. With 9 small segments, the node was `recovering` for 13.6 s, until the last one was replaced. With a size of 3, it served after 4.4 s.

**Cause.** A node [serves](bug-empty-node-not-serving.md) once f+1 hosts hold what it has lost. A segment has three copies, so with f = 2 the node's own copy is one of those.

**Not fixed.** Serving with two copies was rejected: a serving node no longer counts as failed, so an operator could stop the two holders, and the segment would be unreadable within the fault model.
A fix needs a fourth copy of each segment when f is 2, which takes a third more disk space.

**Test.** `TestEmptyNodeServesBeforeItsRepairWithAWriteSetOfFive` is an expected failure.

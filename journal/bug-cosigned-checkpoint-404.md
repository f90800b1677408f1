# A node whose file lacked the witnesses answered 404 for `checkpoint.witnessed`

**Found by** an independent tester, as a lead.

**Cause.** The node's own file decided whether the route existed.

**Fix.** Every node asks the sequencer. It answers 404 only if neither file has a witness, and 503 if it cannot ask. The other fixed routes do not depend on the outside evidence.

**Limits.** If the sequencer's own file lacks the witnesses, nothing is cosigned. That node then answers 404, and the others 503.

**Cost.** Without witnesses, the 404 needs a read of the write set and a call to the sequencer.

**Test.** `TestNodeWithoutWitnessesServesTheCosignedCheckpoint` got 404 before.

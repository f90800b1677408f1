# A pause of the sequencer backdated a batch

**Found by.** A tester who read the code; a test then confirmed it.

**Symptom.** In the simulation, the first batch after a pause of one minute had an outdated timestamp.

**Cause.** Poll answers that arrived during the pause were taken for current readings. They agreed with each other, and so moved the agreed time back.

**Fix.** An answer that has outlasted the poll's timeout gives no clock reading.

**Alternatives and other code.** The check for a wrong local clock uses the same function.

**Cost.** None.

**Tests.** `TestPollAnswersDelayedByPauseBackdateNoBatch`.

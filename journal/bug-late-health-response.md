# A failing health check was answered late

**Found by** independent testers, whose fault runs had health responses later than the documented 750 ms.

**Cause.** The check's timeout was 750 ms itself, so every check that timed out was late. The query that follows a stale checkpoint also had a timeout of its own, which allowed 1.5 s in all.

**Fix.** All steps share one timeout of 700 ms. The probe of the sequencer had no second timeout.

**Cost.** A check that needs 700 to 750 ms now fails. A node whose processors are saturated can still answer late; the testers' runs were not repeated.

**Test.** `TestFailedHealthCheckLeavesTimeForItsResponse` measured 750 ms and 1.35 s before, on a fake clock.

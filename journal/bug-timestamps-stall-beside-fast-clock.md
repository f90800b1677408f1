# One fast clock stopped the timestamps after a cold start

**Found by.** A review of the documented limits.

**Symptom.** A write set of two started after an hour, with one clock a day ahead. Its timestamps continued from before the outage, at 1 ms per batch.

**Cause.** A process that had never seen f+1 agreeing clocks had no time at all.

**Fix.** It uses the slowest of at least f+1 clocks, which is not ahead of a correct one. The alert remains, and neither `freeze_at` nor a creation
accepts that time.

**Alternatives and other code.** The (f+1)th highest clock would move into the future with two fast clocks that disagree, which an existing test
forbids. The fix is partial: a slow clock beside a correct one resembles a correct one beside a fast one, and a fast majority resembles a long power
cut.

**Cost.** If all of the f+1 clocks that answer are fast, timestamps now move ahead even if those clocks disagree.

**Tests.** `TestColdStartOfPairWithOneFastClockHasCurrentTimestamps`. `TestColdStartWithUndetectableClockErrors` is the expected failure.

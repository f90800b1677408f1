# One fast clock stopped the timestamps after a cold start

**Found by.** A review of the documented limits.

**Symptom.** A write set of two started after an hour, with one clock a day ahead. Its timestamps continued from before the outage, at 1 ms per batch.

**Cause.** A process that had never seen f+1 agreeing clocks had no time at all.

**Fix.** It uses the slowest of at least f+1 clocks, which is not ahead of a correct one. The alert remains, and neither `freeze_at` nor a creation
accepts that time.

**Alternatives and other code.** The (f+1)th highest clock would move into the future with two fast clocks that disagree, which an existing test
forbids. The fix is partial: a slow clock beside a correct one resembles a correct one beside a fast one, and a fast majority resembles a long power
cut.

**Second fix.** That argument did not cover a clock that is over 10 s behind the last head, such as one that the power cut has reset. Such a clock is provably wrong, so up to f of
them are skipped, and the others still include a correct one. A clock that is slow by less than the outage remains undetectable.

**Cost.** If one clock of two is that slow and the other is fast, timestamps move ahead. If all of the f+1 clocks that answer are fast, timestamps now move ahead even if those clocks disagree.

**Tests.** `TestColdStartOfPairWithOneFastClockHasCurrentTimestamps`, and `TestColdStartOfPairIgnoresClockBehindTheLog`, which was 60 s off before. `TestColdStartWithUndetectableClockErrors` is the expected failure.

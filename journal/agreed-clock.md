# Time comes only from f+1 clocks that agree

## Problem

Timestamps were bounded by the latest time that a majority of the *current* write set had reached. That has two faults.

- After `recover`, the set could have one member. Its clock was then a majority: a year ahead, it moved the log into the future and fired `freeze_at`.
- With one of three nodes down, the majority was the slower of two clocks. A day behind, it held timestamps at one millisecond per batch.

The simulation skewed clocks, but only checked that timestamps were not in the future, and it never ran `recover` under random faults.

## Options

| Option | Outcome |
|---|---|
| Take f+1 from `write_set_size`, and change nothing else | Fixes the first fault only. |
| Refuse submissions without agreement | One failed node and one wrong clock, both inside the fault model, would stop the log. |
| Trust the sequencer's clock without agreement | It may be the wrong one, and a future timestamp cannot be taken back. |
| **Keep the last agreed time, and advance it with the monotonic clock** | Chosen. |

Clocks agree if f+1 of them are within 10 s, so one of them is right. The value is the lowest of those, and so is never ahead of a right clock.
A window of 1 s was the first idea, but hosts that drift by a few seconds would then stop the log's time after a power cut; 10 s was already the limit for a wrong clock.

Standbys keep the agreed time too. Otherwise the sequencer's failure, which is what removes the third clock, would also lose the time.
A process that has never seen an agreement adds one millisecond per batch and raises an alert. A shard is not created in that state.

`freeze_at` fires only while clocks agree. If the monotonic estimate passes it first, new entries get a retryable refusal, so no entry has a later timestamp either way.

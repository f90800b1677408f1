# Expected failures that could pass

An expected failure fails its test if the bug does not show, so the bug must show in every run. After one did not, the others were read for races. The in-process ones also ran 20 times each,
and the simulated ones four times, at load averages around 100 on 8 cores. Only the first race below showed in those runs.

| Test | Race | Change |
|---|---|---|
| `TestChainThatWasDamagedBeforeItsChecksumIsNotServed` | It read the intact tile in 1 of 20 runs. A slow local read is hedged, so another node's copy can win. | It reads until a tile is damaged. |
| `TestEmptyNodeServesBeforeItsRepairWithAWriteSetOfFive` | If no holder answers within 1 s, the node rebuilds the segment from tiles, which bypassed the stalled verification. | Reads of tiles stall too, and starting nodes wait for silent peers. |
| `TestIndexWithForeignKeysBeforeOwnKeysAnswersNoMiss` | Its one lookup was not ordered after the comparison of the last entries, before which no miss is reported. | It looks up until one is. |
| `TestConnectionFloodLeavesAcceptQueueToOtherAddresses` | The kernel can answer concurrent SYNs beyond the length of the queue, and their clients counted as connected. | It counts the connections in the queue. |

Each still asserts the same promise. The two loops end at the first violation, so they take longer only once their bug is fixed.

# The first health check

**Problem.** `/health` returned the verdict of earlier probes, and only health checks start probes. A node that nobody had
checked therefore answered 200 three times although it could not reach the sequencer. At one check in 30 s, that is 90 s of
failed submissions. A takeover must not fail the check, and an unanswered probe looks the same in both cases.

| Option | Why not |
|---|---|
| Probe in the background | 3,000 idle nodes with 8 shards would send 24,000 calls a second |
| Answer 503 until a probe has passed | Every infrequent check would fail |
| Wait for a commit that this node missed | An idle shard commits every 850 ms and a takeover takes up to 1.4 s; the check has 750 ms |
| **Ask the write set whether it receives heartbeats** | Chosen. Checkpoint queries already return the heartbeat's age |

A probe that has no answer after 100 ms queries the write set, and again 400 ms later. It fails only if both queries show
the same epoch, with its tail installed, and a heartbeat arrived between them. A dead sequencer sends none, and its
successor has another epoch. A healthy probe costs one empty call, as before.

A passed probe counts for 3 s. A load balancer that checks more often than that never waits for a probe, so a takeover
cannot exceed HAProxy's check timeout of 350 ms, and one slow answer under overload removes no node. A less frequent
check waits for the probe: one round trip normally, and about 500 ms if it fails.

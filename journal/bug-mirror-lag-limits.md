# The mirror's lag had no limit

**Found by** two scripts that follow public reports about other logs.

## Receipts beyond the merge delay

**How it showed.** If monitors read the bucket and it refused writes, the log kept issuing receipts: 19 in 10 s of one run. The synchronous mode does not fix this by itself, because the ring can be writable while the checkpoint is not.

**Fix.** `Machine.Submit` refuses with `mirror_stale` while the bucket's checkpoint is over 50 s old. The other 10 s cover a submission that was admitted just before.

| Question | Decision | Rejected |
|---|---|---|
| Do monitors read the bucket? | Presumed if the shard has its own monitoring prefix, unless `backup_only` is set. | Comparing that prefix with the endpoint misses every CDN. An option that is off by default protects nobody. |
| A bucket without a checkpoint | It stops nothing, unless the process has seen one there. | Refusing would stop an imported shard, whose prefix the nodes serve, for the hours of its first upload. The price: after a bucket is emptied, a sequencer that starts later issues receipts. |
| What does a new sequencer know? | Standbys read the checkpoint every 15 s. A node that knows nothing refuses until its first read, and the submit nodes retry meanwhile. | Counting from the takeover gives each failover another 50 s. |
| Which clock? | The agreed clock that sets the timestamps. | One node's wrong clock would stop the log, or hide the age. |

**Test.** `TestNoReceiptWhileTheMonitoredMirrorExceedsTheMergeDelay`, in both modes and through a failover.

## One write per key and second

**How it showed.** The checkpoint was not replaced for up to 9.9 s. Uploads start a second apart, so with varying latency about half of them arrived too early, and each failure discarded the uploader's state.

**Fix.** Once the service has answered 429, a write waits until a second after the response to the last one of its key. The probe of conditional writes provokes that answer at the start.
Each node has its own probe object, since five nodes needed 20 writes of one key.

Waiting on every service would need no such flag. But the record's period would grow by the latency, and its checkpoint would be up to a second older when written. Both lengthen the window in which a rollback goes unnoticed, for all users.

One run each, of 120 s at 300 entries/s, with a latency of 100 ms and a p99 of 400 ms:

| | PUTs that got 429 | Peak lag of the generation record | Of the checkpoint |
|---|---|---|---|
| Before | 207 | 4.5 s | 8.4 s |
| Asynchronous, with the wait | 0 | 4.2 s | 5.0 s |
| The same, and a write takes the newest checkpoint that either publisher has offered | 0 | 2.6 s | 4.6 s |
| Synchronous, with the wait | 0 | | 3.1 s |

The wait alone hardly helped the record: both publishers write it, and they took turns with checkpoints that had aged in the queue.

**Tests.** `TestCheckpointsReachTheMirrorAtLeastASecondApart` replaced the whole mirror, so it could not notice a fix inside that package. It now sends the uploader's own requests to a service with the limit, and allows no refusal.
`TestMirrorWithOneWritePerKeyAndSecondFollowsAFailover` runs real processes in both modes.

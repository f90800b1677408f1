# A mirror behind a slow link never caught up

**Found by.** An independent tester of the connectors.

**Symptom.** At 10 Mbit/s, four shards sent 138 MB for a backlog of 25 MB, and none became current.

**Cause.** Each shard ran 32 uploads, whatever the link carried. One timeout canceled the others, and progress was stored only every 65,536 entries.

**Fix.** All shards share a limit on concurrent uploads, which falls when an upload outlasts `recordTimeout`. The generation record and the checkpoint
are exempt. The step between progress records halves after a failure, and doubles after a fast success.

**Alternatives and other code.** Remembering finished tiles in memory would lose them if the failure was a restore of the bucket. A limit based on the
delay above the lowest latency would collapse when the service itself becomes slower.

**Cost.** A few more progress records after a failure.

**Tests.** `TestSlowLinkFillsMirror`. In the tester's script, all four shards were current after 35 s and 44 MB.

# An idle shard refused a burst of old certificates

**Found by** an independent tester of the frontend, with bursts of 100 between sites 70 ms apart.

**Cause.** An idle window has 8 credits, and doubles with each commit. A certificate over 49 hours old waited at most 200 ms for a credit, so the rest of a burst got 503 if a commit took longer.

**Fix.** It waits up to 1 s, nearly as long as other certificates. The queue is by strict priority, so it still delays no fresh certificate. A larger idle window would admit floods.

**Cost.** Under overload, an old certificate can wait 1 s for its 503, and holds a connection meanwhile. The queue's overload mode bounds their number. That was not measured.

**Test.** `TestIdleShardAdmitsBurstOfOldCertificates` was an expected failure: with commits of 240 ms, 52 of 200 were refused between sites, and 92 of 100 within one.

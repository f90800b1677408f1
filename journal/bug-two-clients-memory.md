# Two clients' uploads excluded other clients' old certificates and duplicates

**Found by** the review of [the fix for one client](bug-one-client-memory.md).

**Cause.** Only the largest client was discounted. Two could hold 70% of the request memory with bodies, or all of it with the first bytes of many requests.

**Fix.** A client that holds more than 1% of the memory is large. Against a small client, all large ones together count for at most three quarters of a limit,
and they leave 2% of the memory free.

**Limits.** Clients that each stay below 1% need 10 addresses beside the large ones, or 40 by themselves, to fill the duplicates' limit.

**Tests.** `TestTwoClientsLeaveMemoryAtEveryPriority` was an expected failure. `TestSmallClientsExceedNeitherTheCapacityNorTheirPriority` is new.
Two steps of `TestMemoryLimits` now assert the boundary of large clients at 98%, instead of 100%.

# One client's uploads excluded other clients' certificates

**Found by.** An independent tester of the public API.

**How it showed.** While one address held 71% of the request memory, another's final certificates and duplicates all got 503.

**Cause.** A client could hold 75% of the memory, but the limits of those priorities are 70% to 40%.

**Fix.** Against other clients, the largest one counts for at most three quarters of any priority's limit. It gets 429 itself once it
exceeds that share at the limit while others compete.

**Rejected and failed attempts.** A share of each priority's limit is insufficient, because an unparsed request reserves at the highest
priority.

**Cost and limits.** [Two addresses](bug-two-clients-memory.md) could still fill the lower priorities' limits.

**Test.** `TestOneClientLeavesMemoryAtEveryPriority`. One step of `TestMemoryLimits` asserted the old refusal, and now asserts the new
boundary.

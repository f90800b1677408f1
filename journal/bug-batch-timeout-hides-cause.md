# A batch's timeout replaced the cause of a refusal

**Found by** a run of the unit tests on an overloaded machine: `TestDeadlineDuringARetryKeepsTheEarlierCause` once got `index_unavailable` instead of `duplicate_unverified`. Both are 503. Four further runs passed.

**Cause, by reading.** A batch has its own timeout, a few milliseconds after the request's. Late timers can fire in either order, and the check required that the request's context had already ended.

**Fix.** The check compares the clock with the request's deadline.

**Test.** `TestTimeoutOfABatchKeepsTheEarlierCause` fixes that order, and failed without the change.

# After a power cut, each issuer was first requested from the absent member

**Found by** `TestCommittedTilesAreServedAfterAPowerCutWithOneMachineAbsent`, in which `get-entries` got 503 once in a CI run beside other work.

**Wrong guesses.** A failure of that test had been put down to an overloaded machine. The next guess was that the request spent 1 s of its 1.5 s on the checkpoint, but timing each request showed no such wait.

**Cause.** Reads prefer the members that reported a readable tail in the last query. Without a majority none does, so the order fell back to that of the names, although two members had answered.
If the absent member was first, each uncached issuer cost one hedge delay. That is 50 ms at least, and grows to 1 s with the latency of earlier reads; that it had grown in the failed run is inferred.

**Fix.** Every member that answered precedes the silent ones. In the test, `get-entries` took 218 and 260 ms before, and 4 and 7 ms after.

**Elsewhere.** Tiles and keys use the same order.

**Test.** `TestSilentMemberIsReadAfterARecoveringOne` had the silent member second before.

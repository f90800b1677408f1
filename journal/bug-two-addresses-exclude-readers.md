# A reader with two addresses excluded all others

**Found by.** A developer, while setting the connection limits.

**How it showed.** All other monitors got 503 `connection_limit`.

**Cause.** One peer could hold half of a pool, and all reads three quarters.

**Fix.** The last tenth of a pool that reads may use admits only peers with fewer than 8 reads in progress.

**Rejected and failed attempts.** Evicting the heaviest peer's reads would truncate started responses.

**Elsewhere.** Connections and HTTP/2 streams share the code.

**Cost and limits.** Heavy peers, such as load balancers, get 65% of a pool together instead of 75%. About 50 addresses can still fill a
pool of 4,096.

**Test.** `TestReaderWithManyAddressesLeavesSlotsToOthers`.

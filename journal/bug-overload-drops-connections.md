# Open: an overloaded node drops connections instead of answering 503

**Found by** the overload measurements, and by an independent tester who paused two of three nodes at 3,000 submissions/s.

**Cause.** At saturation, [the throttle](connection-throttle.md) has the kernel drop up to 255 of 256 connection attempts from an address that is often refused.
The kernel sees only the address, so health checks, reads and other clients behind the same NAT or proxy time out too.

**A fix needs** a refusal that costs about as little as a dropped SYN. Without the throttle, retries reduced throughput to between a seventh and a third of capacity.
A separate port for health checks would protect only those. Neither was tried.

**Test.** `TestSaturatedNodeAcceptsEveryConnection` is an expected failure. It reports 3,000 refusals in one second to a server's throttle. In one run, 3 of 200 connections from that address then passed, and 1 of 200 if it counted as a trusted proxy.

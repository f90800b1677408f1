# One client's stalled uploads made idle nodes drop a TCP proxy's connections

**Found by** an independent tester of [the rule for slow links](bug-retries-fill-slow-links.md). Beside 12 HTTP/2 connections with stalled bodies, a CA got 5 of 150 receipts, and the proxy marked every node down. No release had the rule.

**Cause.** A late request also counted as a refusal, so late requests alone showed a full link. They were charged to the proxy's address.

**Fix.** A late request is neither a refusal nor waste, and those of a trusted proxy are ignored. The rule needs 100 refusals a second that the node's own state caused.

**Elsewhere.** A request that its client canceled counted as a refusal too, and no longer does.

**Limit.** During a real outage, a client's late requests can still throttle the others behind its NAT.

**Test.** `TestLateRequestsThrottleNeitherAHealthyNodeNorAProxy` failed before.

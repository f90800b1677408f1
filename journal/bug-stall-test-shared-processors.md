# The HAProxy stall test measured its neighbors

**Found by** a developer who repeated the HAProxy tests on 2 cores of an overloaded machine. `TestHAProxyKeepsHandshakesThroughStall` failed in both runs.
In the run whose log was read, one of 12 requests got 503 after its third attempt.

**Cause.** The test pauses the nodes for 750 ms, and permits no refusal. Each receipt must therefore arrive within HAProxy's three attempts of 600 ms. It ran in parallel, against
[the rule for such tests](bug-timing-tests-shared-processors.md), beside two other clusters and tests that open 8,500 connections. It had not failed on an idle machine.

**Fix.** The test is serial. Its stall, its requests and its assertion are unchanged.

**Not fixed.** Load from outside the test binary, as in these two runs, can still fail it.

# Tests with time limits measured their neighbors

**Found by** CI, on a host that ran the unit tests in 566 s instead of 147 s. `TestWritesResumeAfterRaftConnectionsStall` needed 5.4 s against its limit of 4 s, and `TestRollingUpgradeAndRevert` failed.

**Wrong guess.** The first test's result might depend on the phase of the lock's join attempts at the end of the stall. With too little CPU time, stalls of 13 to 17 s gave 1.9 to 32 s, in no order.
In the runs whose logs were read, the nodes were ready 2 to 3 s after the stall. The rest passed while the probes competed with about 900 retrying submissions.

**Cause.** Both tests ran beside seven other clusters, some of which import millions of entries. At a load average of 75, the upgrade test failed 4 of 4 runs, mostly with `queue_delay`.
[An earlier control](intermittent-failures.md#the-upgrade-test-starved-by-another-test) had shown such refusals without any restart.

**Fix.** One rule: a test that limits a duration under 4 s, or permits no refusal or warning, has no parallel neighbor. Six tests became serial. Their limits, workloads and faults are unchanged.
The simulation has its own clock, so CI now runs it beside the linters instead of beside the unit tests.

**Not fixed.** A host that withholds most of the CPU time can still fail these tests.

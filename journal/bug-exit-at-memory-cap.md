# A node exited under a memory cap of 1 GiB (more headroom; the budgets still exceed it)

**Found by** `stress combined`, in one of three runs, and [before](resource-bounds-check.md#the-remaining-runs) at ten times its load.

**Probable cause.** The scenario's cap is `RLIMIT_DATA`, which counts address space. The runtime's soft limit of 832 MiB omits two parts of that. In a run on two shared cores, the program's own data took 66 MiB throughout,
and up to 152 MiB were mapped pages that the runtime had returned while the clients still ran. Together that is 1,050 MiB. The earlier figures agree: nodes exited with 860 MiB resident, and a surviving one had mapped 932 MiB without its own data.

**Not reproduced.** On two shared cores, only 219 of the 1,800 HTTP/2 connections opened, and the node mapped at most 740 MiB. The fix was not run on eight idle cores.

**Fix.** The soft limit is 768 MiB. That is the least which the scenario's 600 MiB of live data allow, at the factor of 1.25.

**Cost.** A node with 380 to 660 MiB of live data collects more often.

**Open.** Connections, pending submissions, responses and tile caches have budgets of 908 MiB together. That fits the 2 GiB of [the manual](../docs/capacity.md), but not 1 GiB. The sequencer's queues, the WAL and the index come on top.
Fitting 1 GiB would take a third off each budget, and so refuse the backlog of a failover at 3,000/s sooner, and serve fewer monitors at once. That was not done.

**Tests.** `TestMemoryLimitFitsOneGiBOfAddressSpace` adds the measured overheads to the limit, and failed before. `TestBudgetsOfThePublicPortFitOneGiB` is an expected failure.

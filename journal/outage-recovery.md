# An outage that outlasted its cause

**Problem.** In [the check of shared rounds](promise-check-rounds.md), traffic through HAProxy at 3,000/s needed about 95 s to recover from an outage of 14 s.
At 450/s, a stall of 20 s took up to 4.3 s. There were three kinds of cause: the load generator, HAProxy's configuration, and the backlog itself.

**Method.** One 8-core AMD EPYC virtual machine ran three nodes on 4 cores and two HAProxy processes on 2 cores each, or one on 4 at 450/s. A second ran the generator, with leaves signed in advance,
8 shards, 40 monitors and retries for 2 minutes. Both had 20,000 descriptors per process and 16,384 ephemeral ports, and their network tunnel took up to 2 cores.
A **pause** stops all nodes. A **cold start** kills them, and one returns only at the end. Recovery is the time until every new submission gets its receipt within 2 s.
The machines' speed varied widely: one configuration needed 9.6 s, and over 18 s seven minutes earlier. Single runs therefore show only large differences.

**Roofline.** Clients that never give up leave a backlog of rate × outage, and a node cannot tell it from new submissions. It clears in backlog ÷ (capacity − rate).
These nodes commit 6,000 to 9,000/s, so 14 s at 3,000/s need 7 to 14 s, and 20 s at 450/s need 1.1 to 1.6 s. Recovery within 2 s of *any* stall is possible only if clients give up.

## The generator

In five of six first runs the generator used 7 to 8 cores, while HAProxy and the nodes were mostly idle.

| Cause | Evidence | Change |
|---|---|---|
| Each pending attempt opened a connection, and each closed one kept its port. Beyond half of the ports, Linux scans them all in every `connect`. | 44% of all samples in `__inet_hash_connect`; send lag of 14 s | At most 45% of the ports per address, and a reset instead of a close |
| Any error closed all idle connections, which net/http does not do. | Found by reading | A connection is checked before it is reused. |
| The end of a run left its ports in TIME_WAIT, which disabled the *next* run for a minute. | Runs failed at random, with `tcp_twsk_unique` in the profile | Those connections are reset too. |

The first two were not measured apart. Together they lowered the generator's load in a pause from 7 cores to 2.5. Name lookups and late signing were **wrong guesses**: the collapse also happens with signed
leaves, and lookups timed out only while the CPU was saturated. A reset is milder for a server than a CA's orderly close, and that difference was not measured. All figures below are from the new generator.

## HAProxy

| Option | Result by itself | Kept |
|---|---|---|
| Unchanged, pause at 3,000/s | 800 receipts in the first 5 s; 100% still lost after 16 s | |
| `tune.pool-low-fd-ratio 90`. Above 20% of its descriptors, HAProxy stops reusing connections to the nodes, and idle clients keep it there. | After a pause at 450/s, it used 0.6 cores instead of 2.5. The generator changed between these two runs too. | Yes |
| Refuse beyond 3,000 pending | 25,800 receipts in the first 5 s; recovery in 14.6 s | Yes |
| Refuse beyond 500 pending once receipts have stopped, so that a stall leaves fewer abandoned requests | At 450/s, 0.2 s instead of 1.2, and 4,300 closed client connections instead of 13,400. Without the limit of 3,000, nodes reached 700 MiB and had not recovered after 16 s. | In the next row's form |
| Beyond 500, limit a retrying flow to 500 ms of its receipts. With 3,000 pending in each of two balancers, the queue exceeded the attempt timeout. | 7,500 receipts/s and 9.1 s, against 3,800/s and over 22 s. The first run also had `backlog 512`. | Yes |
| Refuse a flow of which the nodes refuse a third | The nodes refused 20 to 56% fewer requests in three pairs of runs. Lost seconds: 28.9, 23.1 and 18.2, against 27.9, 27.9 and 19.2. | Yes |
| `backlog 512`, with TLS from the clients at 3,000/s | 16.8 s, against 63% still lost after 18 s; a third of the transport errors | Yes |
| `maxsslrate 1000` as well | Over 18 s, twice | No |
| A queue with `maxconn` per node | Not repeated: it [slowed failovers](tls-failover.md) | No |

When a connection attempt to a node times out, HAProxy closes a reused client connection without a response. Each forwarded request in a stall can therefore cost the client a handshake, while a refusal costs none.
The limits apply per address and path, so that one CA's backlog or one halted shard does not refuse the others.

## Result

The configurations of f1036ee and 83405f7 ran alternately, both with the nodes and the generator of 83405f7. `verify-history` passed for one run of each of the first two rows, and for every failover.

| | Before | After |
|---|---|---|
| Cold start of 14 s at 3,000/s, without TLS: recovery | 69, 80 and 100% still lost after 20 s | 7.3, 7.1 and 11.9 s |
| Pause of 20 s at 450/s, with TLS: last new submission over 500 ms | 1.7, 1.7 and 1.8 s | 1.5, 1.7 and 1.5 s |
| The same: last refused attempt | 1.3, 1.2 and 2.2 s | **2.2, 2.2 and 2.5 s** |
| The same: last receipt of the backlog | 3.6, 2.7 and 3.4 s | 3.4, 3.5 and 3.7 s |
| The same: HAProxy's cores afterwards | 1.6 to 2.0 | 0.4 |
| `failover --tls --node-tls`, four faults at 3,000/s: lost issuance in the worst round | 0, 0.001 and 0.001 s | 0, 0 and 0.001 s |

At 450/s the configuration saves only CPU time. `tilelog-harness stall` reports the last receipt of the backlog, which is the figure to compare with the 4.3 s.

**TLS from the clients at 3,000/s,** [since fixed](bug-haproxy-handshakes-prolong-outage.md). The final configuration ran once with a pause of 14 s, and **had not recovered after 28 s**, at about 2,500 receipts/s.
Both balancers and the generator were busy with handshakes, and 180,000 attempts timed out. HAProxy accepts as fast as it can, so a short queue alone does not give it the
[nodes' pacing](handshake-admission.md). With `maxsslrate 1000`, runs had a quarter or less of the transport errors and about 4,500 receipts/s, so rejecting it may have been wrong.
A lower rate should be tried, with its cost to a failover, and with the balancers on machines of their own.

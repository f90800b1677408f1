# The worst day at full size

**Question.** What do the worst day's failures cost in the deployment that the manual describes: HAProxy, TLS, the synchronous mirror and 40 monitors, at 24,000/s?
One 32-core machine cannot answer that. Five nodes, the clients and the balancers need about 45 cores in a failover. Three runs there through one HAProxy served only 12,000 to 19,000/s, probably for lack of descriptors,
and a synchronous run without HAProxy, without a fault and without AVX-512 lost 15 s while a client fell behind.

## Method

Five 8-core virtual machines with AVX-512 IFMA ran the nodes, in sites of 2, 2 and 1 that were 30 ms apart, with `write_set_size: 5`. The bucket was the harness's in-memory server on another machine (100 ms, p99 400 ms).
Six 8-core clients sent 24,000/s from P-384 issuers as 100 CA instances, which give up after 2 s, and ran 40 tailing monitors. All traffic passes through a user-space tunnel on each machine's own cores.

This differs from the manual in three ways. A process could have only 20,000 descriptors, so **each client machine had its own HAProxy** 2.6, with four threads and `core_count: 4`, instead of two large ones.
The balancers were beside the first site, but did not fail with it. Their configuration was the generated one, apart from its address, certificates and user.

Losses count every submission, through the balancers. Each cell is one run, and no miss was repeated on the same code. Every receipt of every run was verified: 14.6 million in the last two, and 10.8 million before.

## Lost issuance seconds

| Event | Goal | 9ee9f25 | With the first fixes | With all fixes | **4be5c44, two runs of 5 minutes** |
|---|---|---|---|---|---|
| None: p50, p99 in ms | p99 750 | 359, 752 | | | **373, 667; 359, 568** |
| The sequencer is killed | 0.25 | 1.69 | 1.40 | 0.33 | **0.21** |
| It is paused | 0.25 | 1.30 | 1.09 | 0.39 | **0.02** |
| It resumes | | 0.58 | 0.09 | 0 | **0** |
| Its site is cut off and loses power | 0.25 | | 8.6 | | **0.91, missed** |
| The next 100 s on three machines | | | | | **0.40**, in one episode at 30% steal on two of them |
| The site returns | 0.25 | | 0.30 | | **0.01** |
| A member returns with an old copy of its disk | | | | 0 | **0**; it is `serving` after 7 s |
| The sequencer gets 2 of its 8 cores | 0.5 | | 0.03 | | **0.004** |
| Its disk does 100 operations/s | 0.5 | | | | **8.2, missed** |
| All nodes stall for 5 s | 6 | 9.4 | 7.6 | | **6.3, missed**, with 14,582 closed connections |
| 12,000 old and duplicate certificates a second | p99 doubles | | 4.25, all on one starved client | | **0**; the p99 stays at 680 ms, and the flood is served too |
| All lose power for 4 s, and one stays off | Writes within 30 s | | | 13.6 | **12.3**, with 40,605 closed connections; writes resume 7 s after the start |
| Mean steal of the worst node; of the worst client | | 11%; 25% of the two read | 19%; 51% | 4%; 20% | 4%; 19%, and 19%; 14% |

The fixes are those of [the balancer](balancer-in-a-failover.md) and [the window](outages-and-the-window.md). The third run's power cut also found [a copied directory that was never synced](bug-copied-directory-not-synced.md);
in the last, the same sequence damaged nothing. **The last two columns had the same handling of failovers,** so 0.02 to 0.39 s is its spread, and the goal is met in two of four. The earlier of them had a bucket with 2 cores and 24% steal.

## Where the time goes

The first run of 5 minutes, before any fault, and the commits of the site's backlog:

| Mean ms | Normal | The backlog | Least possible |
|---|---|---|---|
| Client and balancer, 30 ms from three of the nodes; the clients' median less the nodes' mean | About 40 | Not measured | 0 to 30 |
| Receiving, looking up, verifying, signing and their waits | 6 | 27 | 0.1 |
| To the sequencer and back | 16 | 60 | 0 to 30 |
| Its queue, and sequencing | 8 | 229 | 0 |
| Append, on a majority | 35 | 356 | 30 |
| The bucket, with the wait for the next object | 217 | 281 | 100 |
| The lock's swap | 33 | 41 | 30 |
| Publication | 14 | 47 | 0 to 30 |
| **A receipt** | **Median 373, p99 667** | **Over 1,000 on the node** | **160** |

The row "to the sequencer and back" is what the other phases leave of the call. Over the whole run, the two nodes that never restarted had means of 358 and 366 ms, so neither was an outlier.
Without a fault, the machines computed for 25 to 31% of the time, spent 15 to 20% in the kernel and the tunnel, waited for the disk for at most 1%, lost up to 4% to steal, and idled for 43 to 57%.
A receipt mostly waits for the bucket: its PUT, the interval between objects, and every earlier PUT.

The nodes' processes used 13.2 cores, or **550 µs per receipt**, against 160 on three nodes with plain HTTP/1.1 and no monitors, and a limit of 79. In a profile of the first run, `net/http`'s HTTP/2 server took about 150 µs of that.
Five replicas, 40 monitors, tile uploads and the machines' slower cores are the rest; they were not separated. The balancers used about 8 cores in all, with the monitors' downloads. Peak memory was 800 MiB.

## What stands in the way

1. **The backlog must cross the successor's link six times.** A failure is detected after about 0.4 s, and the takeover took 0.5 to 1.3 s. By then 30,000 to 45,000 entries wait, or up to 40 MB.
   They are received once, and sent to the members and the bucket. Their append took 180 to 360 ms instead of 35, and their PUT 280 to 410 ms instead of 217. Whatever was sent in the last 0.35 s before the fault, or the first tenths after it, then misses its 2 s.
   The site's takeover was the slowest, and its three survivors then used up to 7.2 cores each.
2. **A takeover makes three requests to the bucket in a row:** the search, the claim and the first head. If the lock's leader has failed too, an election precedes them.
3. **HAProxy's retry after 900 ms repeats the requests of those same moments.** With three nodes, that filled the memory budget: 13,929 refusals in one second.
4. **A slow disk met two starved hosts.** The sequencer handed over after 2 s, to a node from which the host then withheld 44 to 67%, while a third lost up to 40%. That successor handed over 10 s later.
   Each handover cost about as much as a site's loss, and three of five members were slow in between. The load was normal 24 s after the fault began, while it lasted.
   A sequencer does not know how starved its successor is, because the monitor compares a node only with its peers' delays, which the overload had raised.
5. **A stall ends with a takeover,** which took 0.7 to 1.3 s more. While no node answers, HAProxy [closes connections without a response](bug-haproxy-closes-without-response.md), until it begins to shed after 2 s.
6. **HTTP/2 costs as much as the rest of a receipt.** The balancer needs it, or each pending request would need a handshake on a node. A server that reads frames and submits batches without a goroutine per stream was not built.

On one idle machine with 4 cores per node, a synchronous mirror and no balancer, the same code lost nothing for the slow disk or the site, in one run each, with write gaps of 1.0 s.
Those runs count only the nodes that still work, their disk is a model, and their links have no limit. They suggest that the two misses come from the links and the steal, but do not prove it.

## Wrong guesses

I expected the takeover to be slowed by handshakes on the nodes, as it is without a balancer, and had planned to postpone them. Behind HAProxy the nodes have almost none, and the first run's takeover took only 0.58 s. The loss was in what followed it.

## The other events, on one machine

These are the last runs of every event of `worst-day --short`, without a mirror or a balancer, at 4 cores per node. They precede the changes above. In a row with *, a client fell behind.

| Event | Lost issuance, s | Write gap, s | p99, ms | Goal |
|---|---|---|---|---|
| None | 0 | 0.05 | 189 | Met |
| The sequencer crashes, or is cut off in any of four ways | Up to 0.003 | 0.75 to 0.92 | Up to 1,191 | Met |
| Its site is lost, and returns | 0 | 0.87 | 882 | Met |
| A member returns with an old or empty disk | Up to 0.1 | 0.12 | Up to 1,545 | Met |
| The sequencer has a slow disk, or 5% packet loss | Up to 0.11 | Up to 0.99 | Up to 1,964 | Met |
| It has 15% packet loss, or a quarter of its CPU time* | 1.8 and 0.56 | Up to 1.12 | Over 2,000 | **Missed** |
| Another member is slow | 0 | Under 0.1 | Up to 250 | Met |
| Two of three members have slow disks* | 3.4 | 0.79 | Over 2,000 | **Missed** |
| All nodes stall for 5 s* | 6.6 | 6.1 | | **Missed** |
| One-core nodes are offered twice their capacity | | 0.2 | | **Missed**: they serve 81% of it |
| 12,000 cross-posts a second, 1,000 monitors, or 40 downloads | 0 | Under 0.1 | Up to 306 | Met |
| At 3,000/s, every fsync takes 150 ms | 0.86 | 0.95 | Over 2,000 | **Missed** |

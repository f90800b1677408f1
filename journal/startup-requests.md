# Request deadlines, and requests to a starting node

[A later design](connections.md) replaces this one.

A node promises an answer within 2 s. Two soaks broke that promise after a power cut of all nodes, for different reasons, and one also broke it for reads.

## The accept queue

In the soak of 804c862, 367 refusals took 2.0 to 2.36 s. The node bound its port
and then read its data directory for about 0.75 s. Requests waited in the kernel's accept queue, and were then held for the whole 1.5 s.

| Option | Verdict |
|---|---|
| Bind only when ready | That was the first release. A CT client backs off exponentially after a refused connection. |
| Read each connection's age from `TCP_INFO` | Exact, but a startup of 2 s still breaks the promise. Not built. |
| **Serve at once, and hold requests in the router** | Chosen. The wait counts against the request's limit, however long the startup takes. |

Public TLS needs only the membership table, so it opens before the data directory too.

## Lost packets

In the soak of 6a2d41e, 16 refusals took 2.1 to 2.6 s. The record had no server-side times. Our first guesses were a stalled accept loop, a growing descriptor table, and a slow client.

The send times contradict those. All 16 were sent within 0.14 s of each other, to four nodes that had started at different times, and later requests were not late. A stalled accept loop would have delayed those too.
Six took 2.55 to 2.56 s, which is the hold plus Linux's first SYN retransmission.

We then traced the dial, the accept, the header and the answer through repeated power cuts, on five 4-core machines at 3,000 submissions/s. A second client sent 200 submissions/s, and reads.
Of the requests that took over 1 s, none had needed more than 0.17 s to reach the handler, and the failure did not recur in five cuts. With 2% of the client's packets dropped, it recurred in every cut, mostly at 2.52 to 2.56 s.
So a short burst of loss is the probable cause in the soak, though we did not observe one. Clients open about 11,000 connections per node after a cut, which makes loss likely just then.

A node cannot see a lost SYN, so it needs a margin of 1 s.

| Option | Verdict |
|---|---|
| Count from the connection's age | The age excludes the lost SYN. It was under 10 ms for most late answers. |
| Always hold for 0.9 s | A takeover with two failed nodes can take longer, and would then refuse requests that get receipts today. Not built. |
| Treat a shard as in an outage until its first answer | It does not cover reads, the index or the wait in the router. Not built. |
| **Hold for 0.5 s until the node is ready** | Chosen. It also leaves time within 2 s for one retry after `Retry-After: 1`. |

An emptied node serves for 100 s before it is ready, so the short hold also ends 10 s after the data directory has been read.

| Power cuts | Hold of 1.5 s | Hold of 0.5 s |
|---|---|---|
| With 2% loss: answers after over 2 s, in 3 cuts | 85 | 2 |
| With 2% loss: the slowest of each cut | 2.79, 2.86, 2.71 s | 2.18, 2.04, 1.75 s |
| Without loss: the slowest of each cut | 1.70, 1.74, 1.69, 1.74, 1.81 s | under 1 s in 3 cuts |

The versions ran one after the other on the same machines, not alternately. The two remaining late requests needed over 1.5 s to get a connection.

The cost is more refusals: about 50,000 per cut, against 32,000. A node that reads its data directory for over 0.5 s now refuses its first requests even if the rest of the cluster is healthy.
In these runs, recovery seemed unchanged: writes resumed after 6.6 to 9.2 s, against 6.9 to 9.6 s, with the power off for 4 s. Both versions can have a second gap, of about 1 s and once 2.5 s, while the nodes take 9,000 to 11,000 retries a second.

### Alternating runs

That was wrong. [The next soak](final-check.md) had a gap of 13.4 s after its power cut, and 6,025 late requests in the load generator. So eight more cuts alternated the versions, without packet loss.
The nodes timed each request until its answer, from its header or from the kernel's receipt of its last bytes, whichever was earlier.

| | Hold of 1.5 s (a5e859e) | Hold of 0.5 s (7625dee) |
|---|---|---|
| Slowest answer, timed at the node, s | 3.40, 2.05, 2.42, 1.95 | under 1.6 in all four |
| The generator's direct requests of 2 s or more | 1,245, 1,233, 2,137, 589 | 50, 303, 0, 36 |
| Longest write gap, s | 8.8, 7.8, 8.6, 7.6 | **10.0, 9.4, 9.1, 8.6** |
| Submissions without a receipt within 2 s, in seconds of load | 8.1, 5.9, 12.2, 6.0 | 8.2, 8.8, 7.7, 7.5 |

**A cold start under load is about 1 s slower.** The probable cause is the CPU time of the additional retries; it was not profiled, and 7625dee also changes failure detection.
The short hold is kept: the gap's limit is 30 s, the lost issuance is the same in total, and the long hold breaks the limit of 2 s.

The generator's remaining late requests lost their time outside the nodes' handlers. Its machine was 86 to 91% busy. These cuts did not reproduce the soak's 6,025.

## Reads

A tile read had two timeouts in sequence: 1 s for the check of its existence, and 1.5 s for the fetch. A node that was cut off from its peers took 2.5 s. Shortening the second from 3 s, without a test, had missed the first.
A read that had waited in the router got both timeouts in full too.

The router now gives every request one deadline, and one test covers every read endpoint. In four partitions on the same machines, the slowest tile read took 1.57 s.
The extra timer costs less than the noise: alternating runs of `stress bulk-read` served 1.07, 1.19 and 0.81 million entries per CPU-second, against 0.97, 0.94 and 0.89.

Time in a read queue extends the deadline. Otherwise an overloaded queue would grant each slot just before the deadline, and no fetch would finish. A queued read can therefore still take over 2 s.

# Overload at the public API

A CA gives up after 2 s, while duplicates, cross-posted certificates and monitors compete for the same processors,
which also run heartbeats and commits. Fixed rate limits were rejected at once: one CA may legitimately send everything,
so any default either throttles it or protects nothing. Every mechanism here is inactive while there is spare capacity.

## Signature work

Go has no goroutine priorities. If every handler verifies when it likes, the backlog forms in the run queues, where it
cannot be ordered, measured or shed, and heartbeats wait behind it.

`BenchmarkRoundTripUnderSaturation` in `internal/submit`: a loopback round trip while 1,000 goroutines loop over 80 µs
of hashing and a 10 ms sleep. Three runs each, on 8 cores shared at load average 11 to 20, so throughput is rough.

| Option | Median round trip, 4 processors | Work/s | Median, 2 processors |
|---|---|---|---|
| No bound | 10.5, 10.8, 17.9 s (one sample each) | 38,000 to 42,000 | 5.6, 55, 62 s |
| Semaphore with one slot per processor | 2.1, 2.5, 3.0 ms | 29,000 to 32,000 | 2.7, 17.7, 18.4 ms |
| One slot fewer (above 2 processors), and a yield per millisecond of work | 0.13, 0.14, 0.14 ms | 19,000 to 21,000 | 0.1, 17.2, 17.3 ms |

The first row overstates real traffic, probably because expired timers keep refilling the local run queues while
network events wait in the global one. It was removed from the benchmark because it runs for minutes.

The third option is used. With all processors busy the runtime polls the network only every 10 ms, which the
2-processor column shows, and a commit has several hops. The lower throughput is for pure hashing; real requests use the
free processor for HTTP and commits. The yield, made while holding the slot, is meant to move the backlog into the
priority queue when HTTP is the larger cost. By itself (2 processors) it changed no round trip.

The queue is strict priority, then round-robin by client. A client whose oldest request has waited half of its class's
limit is refused before the lookup, so sustained overload holds few connections. The signature of a committed entry goes
first, since all its other costs are spent. Duplicates are classed per request and not per client: a CA's fresh
precertificates must survive a flood of duplicates from its own address. A bad signature is known only after its cost, so
that class is per client, in a fixed table of 16,384 counters.

### Shedding on three real nodes

Three nodes pinned to one shared core, offered 5,000 submissions/s for 8 s without retries (about 5 times what they
served): receipts went to 78% of precertificates, 16% of certificates and 1.4% of old certificates, and 13 were issued
as duplicates. There was no final error. The order holds, but precertificates, at 630/s, should all have fitted. The suspected
cause was the yield, which also put them behind the HTTP work of refusals. Precertificates and committed entries now
yield every 10 ms; the table above predates that. Alternating 6 s runs at 4,000/s, share of precertificates served:

| Yield period | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1 ms | 59% | 66% | 28% |
| 10 ms | 88% | 71% | 20% |

The machine had 37 to 91 runnable threads, so this is inconclusive and needs repeating on a quiet one. A refusal costs
a parse, and a refused duplicate a lookup too, so a large enough flood takes the CPU whatever the order.

### Collapse at 3 times capacity

`tilelog-harness stress overload` on otherwise idle cores, 2 for each node, with 20% precertificates. The design above
collapsed: of 40,406/s it served 1,341/s, 19% of the capacity left after refusals, and only 25% of precertificates. With 4
cores it served 39%. With 1 core, and so 3,900 requests/s for each node, it did not collapse.

The explanation comes from the runtime's source; the profile of such a run was lost when the client ran out of file
descriptors. A goroutine that calls `runtime.Gosched` is still runnable, and the scheduler prefers it to the network.
Connections are then polled only 128 at a time every 10 ms, which is 12,800 a second. The backlog forms in epoll's list,
where peers' messages wait behind all clients and nothing is shed. Second, each waiting request makes an HTTP/1.1 client
open another connection.

| Variant | Share of the capacity left | Precertificate p99, ms | Peak MiB |
|---|---|---|---|
| Neither change | 19%; another run exhausted the client's 20,000 descriptors | 1,850 | 910 |
| Yield by waiting for an eventfd, which queues behind all ready connections | 101%; another run exhausted them | 1,168 | 643 |
| Refuse at an eighth of the delay limit once a client has 128 waiters | 88% (one run) | 1,484 | 698 |
| Both | 97%, 118% | 767, 568 | 584, 481 |

Both are used. Early refusal applied to every class in that table, and now spares precertificates, so that a burst of them
is queued. With 10% precertificates, alternating:

| | Neither | Both |
|---|---|---|
| Share of the capacity left | 135%, 101%, 95% | 95%, 155%, 93% |
| Precertificates served | 100%, 98.8%, 86.9% | 100%, 100%, 100% |
| Precertificate p99, ms | 514, 1,144, 1,576 | 641, 193, 654 |
| Median time to any answer, ms | 78, 77, 94 | 19, 10, 24 |
| Transport errors | 0, 0, 18,481 | 0, 0, 0 |
| Peak MiB | 515, 778, 990 | 443, 370, 647 |

On this mix the old code did not collapse, and the gain is in latency and memory, not throughput. The 4-core case, at
75,000 requests/s, was not repeated. Under overload, verification is 20% of the profile, signing 6%, and net/http outside the handler 29%.

## Reads

- A slot covers producing a response, not sending it. Otherwise 16 stalled connections would stop all downloads.
- Stalled responses then retain memory. Refusing new reads at a limit would let stalled readers exclude healthy ones, so
  the oldest write is aborted. Connections are bounded in the same way.
- Sending costs CPU outside the slot, so bulk slots pause for 16 times the duration of a `runtime.Gosched`. That is
  microseconds while a processor is idle. The pause is capped at 12 ms, which leaves 1,333 tiles/s less fetch time; 40
  monitors at 4,500 entries/s need 703. This sees contention inside the process, and other processes only indirectly.
- That pause was too weak. Beside 30,000 duplicates/s, precertificates had a p99 of 40 ms without monitors and 338 ms with
  them (one run each), while each monitor read 30,000 entries/s. Reads were only 18% of the CPU profile, so the disk is
  a suspect too. The pause now also follows the latency of new entries itself: its moving mean above twice the shard's
  minimum plus 15 ms. The minimum keeps a distant sequencer from looking like congestion. By itself, alternating:

  | | Scheduler delay only | With receipt latency |
  |---|---|---|
  | Precertificate p50, ms | 66, 94, 57 | 36, 55, 28 |
  | Precertificate p99, ms | 168, 218, 161 | 143, 185, 92 |
  | Slowest monitor, entries/s | 25,786, 16,165, 43,680 | 15,613, 9,574, 20,248 |

  With this, the two overload changes and those of read-path.md all disabled, p99 was 557, 245 and 119 ms, against 250, 115
  and 83. Signing is 13% of that profile, nearly all for duplicates; a cache of receipts was not tried.
- `BulkBytesPerSecond` is off by default, because a node cannot know its link speed and a wrong cap breaks the read rate
  that Chrome requires. It has not been measured on a limited link.

## Stalls

No change was needed. Before all of the changes above, stalls of 15 s gave a slowest attempt of 1.57 s, a peak of 502 MiB and a
normal p99 one second after their end. The hold timeout of 1.5 s bounds the requests in flight. [stall-recovery.md](stall-recovery.md) continues on 2-core nodes.

## Repeating the runs that missed

The competing traffic and the stall recovery each missed their goal in one run of three, during which the virtual cores waited
1,080 s for the host. Six more runs, with waits of 1 to 12 s, alternated the code before and after [fasthttp](http-server.md) and the
narrow tables:

| | Before | After |
|---|---|---|
| Competing traffic: precertificate p99, ms | 90, 94, 182 | 92, 67, 78 |
| Slowest monitor, entries/s | 29,840, 30,496, 23,897 | 27,845, 37,342, 33,571 |
| Storage stall of 5 s: worst p99 of seconds 4 to 8 after it, ms | 20, 23, 25 | 56, 28, 19 |

The old code passes too, so those misses were most likely the host's, and admission was not changed. Signing duplicates is 17% of
the competing traffic's CPU. A cache of signatures was not built: it helps only a repeated duplicate, and memory is the closer limit.

# Connections: static bounds, and two causes for dropping one

**Problem.** A CA on HTTP/1.1 opens a connection for each pending submission, so a gap of 1 s at 24,000/s brings 24,000 TLS handshakes. A node held 4,096 TLS
connections, paced its accept queue to 500 a second, and had three storm detectors, one of which dropped a CA's SYNs while the nodes idled. With TLS, an overload sustained itself.

All figures are from virtual machines whose speed varied by up to two times, and from single runs unless several are listed.

## Mechanisms

| Before | Now |
|---|---|
| Processor storm detector | Deleted. An overload gets 503. |
| Connection storm detector, handshake slots, accept pacing | One handshake queue: idle processors and a floor, by address |
| Link storm detector, on late requests | One rule, on packet loss |
| SYN filter | Kept, as the actuator of those two |
| Eviction by count | A static bound in bytes, and eviction by address |
| Startup hold | Deleted. A starting node answers 503 at once, and each deadline counts from the arrival in the kernel. |
| HAProxy's backlog of 2,000 requests | 750 ms of the flow's receipts |

[The admission rule](../internal/frontend/admission/connections.go) that refuses a client which lacks connections is new, and runs here.

## What clients do

Boulder uses `net/http` without a session cache or ALPN, with Go's default key shares and a handshake timeout of 10 s. A request without an idle connection dials, and takes
whichever connection is ready first. The dial outlives the request. That has three consequences:

- **Resumption would gain nothing**, so ticket keys are not shared among the nodes. In a first measurement a resumed handshake saved only 11%, since it still exchanges keys.
- A slow handshake or a dropped SYN costs such a client little while its other connections are answered. A closed connection with a request costs it a backoff.
- A finished connection may stay unused. It now gets the idle timeout; with the header's 5 s, one stall ended in 24 connection errors.

## Memory and CPU time

One process on one core served a test CA's precertificates with a sequencer that commits at once, and a client on another core. Memory is heap and stack after a collection, over 3,000 connections.

| KB for each connection | fasthttp's server | Own loop |
|---|---|---|
| TLS, idle | 37.5 | 19.5 |
| TLS, with a waiting request (without the handler's memory) | 37.4 | 16.4 |
| Plain, idle | 29.4 | 7.8 |

With streamed bodies, fasthttp's server keeps a read buffer of the largest header, 16 KiB, for the life of a connection. The node now has its own loop around fasthttp's parser and
encoder, with a buffer of 1 KiB that grows when a header needs it. That also removed five [workarounds](http-server.md#what-it-cost). The bound is 448 MiB, to which a connection's larger buffers count.

| µs for each request, three alternating runs | f6fdc95 | Before this change | Now |
|---|---|---|---|
| HTTP/1.1 with TLS | 193, 174, 223 | 85, 101, 69 | 73, 77, 61 |
| HTTP/2 | 242, 243, 221 | 121, 143, 104 | 85, 91, 102 |
| A new TLS connection | 1,327, 1,493, 1,019 | 1,494, 1,593, 1,098 | 454, 527, 506 |
| A 503 before the body is read | 20, 31, 14 | 22, 36, 17 | 22, 22, 24 |

- The former figures of a new connection include the pacing, which left the core idle between requests and each batch with one entry. With connections that stayed open, they were 460 to 630 µs.
- **X25519 instead of X25519MLKEM768** removed about a quarter of a handshake's samples, and the client's decapsulation. A log's data is public, so later decryption harms nobody.
  A client without X25519 still gets the hybrid. P-256 was no cheaper (918 against 945 µs), and would cost Go's client a HelloRetryRequest.
- What remains is in `crypto/tls`: two X25519 multiplications are 30% of a handshake, its reads 18%, the signature 13%, and the key schedule 10%.
- **A yield before a small HTTP/2 write** lets a batch's receipts share it. By itself, a 503 fell from 47, 55 and 57 µs to 37, 34 and 41.
- A 503 costs the server a third of this receipt, and a tenth of one in a cluster. Its cost did not fall; it is mostly the two system calls and the decryption.

The descriptor table is grown at the start. That was not measured by itself.

## The handshakes' share

`tilelog-harness worst-day --short` ran three nodes with one core each, 30 ms apart. The stall is at 6,000/s. The overload offers 16,000/s, and its percentage is of an assumed capacity of 8,000/s.

| Variant | Stall of 5 s: lost seconds | Overload: served | Its new connections; connection errors |
|---|---|---|---|
| Half of the CPU time, with the former admission and clients that wait for their own dial | 8.2, and not normal | | |
| 5% and idle time, and the refusal of a client that lacks connections | 5.15 | 34% | 172,016; 23,012 |
| **That, and no new connection beyond 1 s of waiting handshakes** | 5.20 | **87%** | 12,198; 0 |
| The same with 20% | | 35% | 39,831; 0 |

After those two stalls, p99 was normal only after 7 and 6 s, against a goal of 5. With all three nodes on one core at 1,200/s, the half lost 10.6 s and had not recovered, and the second variant lost 6.5 s. At 800/s, the second and the third lost 5.07 and 5.13 s.

**Wrong guesses.**

- A fixed half seemed safe, because a handshake is less than half of a submission on a new connection. But in an overload nearly every handshake is useless: the node has enough connections for
  its capacity, and the backlog is in the client. Each takes the time of several receipts, commits slow down, and more requests need a connection.
- Accepting everything seemed cheap. A connection that waits and is never served still costs an accept, a goroutine, its stack, a read and a close, and 5,000 of them a second took most of a core.
  [An earlier entry](handshake-admission.md#a-short-accept-queue-replaces-the-handshake-queue) had found the same. The short accept queue did that for all addresses alike; the filter does it for one.

**Idle time** needs no threshold. The dispatcher grants one turn, and waits for an event at the end of the network poller's list. On an idle node that takes microseconds, and on a saturated one a round of all ready work.
The floor is charged in measured time, so it holds for RSA certificates, and for the key exchange after a HelloRetryRequest. The cost is that a flood can keep an otherwise idle node's processors busy.

**The backlog is judged by its duration**, not by the oldest wait. The newest handshake goes first, so in a closed loop the oldest always waits long, although the queue is short.
Beside 400 resumed handshakes in a closed loop, on one saturated core, another client of the same address got all its 3,390 and 2,855 receipts within 500 ms. In the second run the filter was set twice.

## A full link

Three nodes and their client shared one link with a buffer of 50 ms. Two nodes were paused for 14 s, and the client retried for 60 s. The figures are the receipts of the whole run of 50 s.

| Rule | 100/s on 10 Mbit/s | 200/s on 20 Mbit/s | 300/s on 40 Mbit/s |
|---|---|---|---|
| Submissions | 5,000 | 10,000 | 15,000 |
| Late requests, as before | 476 | 3,736; 1,250 | 6,392 |
| 10% of the refusals have packets out of order | | 1,603, never triggered | |
| 3% have that or a retransmission; the share halves while they do | | 2,686 | |
| The same, and abandoned connections count | | 4,786 | |
| **That evidence as the trigger, and the former control by attempts** | 870 | 3,362 | 6,873 |

**Wrong guess.** A full queue drops a request's packets together, so the receiver sees no gap: under 1% of the refusals had one, while a third of the packets were lost. Between 2 and 30% had a retransmission.
Control by the loss itself oscillated, because an abandoned attempt reports it 2 s late. The round trip was the clearest sign, 120 ms against 0.02, but a new connection does not know its address's usual one.

**Open.** The rule now triggers without late requests, but **no variant was normal within 32 s**. Receipts come in bursts. A node that loses 5% of its packets for another reason
also throttles an address that it mostly refuses. A trusted HTTP proxy is exempt, as before.

## Starting

The [short hold](startup-requests.md) kept answers within 2 s after a power cut. The node now counts each submission's deadline from its arrival in the kernel, which covers the wait for a processor.
It does not cover a lost SYN, so with packet loss a refusal can again take 2.5 s at the client. That case was not measured again.

## HAProxy

Its limits were counts for 3,000/s. At 24,000/s and 150 ms, 3,600 submissions are pending in normal service, which is above both the former limit for retries and that for refusals.

- **Two attempts of 900 ms** replace three of 600 ms. One outlasts a commit on slow disks, and both end within 2 s. A request that meets two failed nodes before the health checks do now gets a 503.
- **One long attempt for a flow whose pending requests exceed 750 ms of its receipts.** With fsyncs of 150 ms at 75/s, receipts take about 800 ms. That lost 1.48 s with two attempts, 0.46 s with this rule, and nothing without HAProxy.
  Both of the last two runs also had a write gap of about 3 s after the fault.
- **`maxsslrate` stays at 1,000. Wrong guess:** 4,000, for the worst day's failover. With HAProxy and the clients on 4 cores, the mere start of 8,000/s then collapsed, and a tenth was served. With 1,000 all of it was,
  with a warmup of 6 s instead of 3. The configuration has no arithmetic, so the rate cannot follow the cores.
- At 8,000/s and that rate, the sequencer's pause lost 0.3 s in its first 3 s, and a stall of 5 s lost 6.1 s. At 600/s the pause lost nothing. **Both goals are missed through HAProxy at the higher rate, and 24,000/s was not run.**
  Six seconds into that pause, the nodes stopped committing for at least 11 s, with CPU time to spare. Publications took 10 s, while appends and swaps were normal; the logs were not kept.
- An address beyond its limit now gets `silent-drop` instead of a reset, so that a CA's dial stays pending while its request takes another connection. An unprivileged HAProxy sends a reset with a TTL of 1 instead,
  so this needs a router between the two, and was not tested with one. The runs above had none, and had 1,678 and 4,513 connection errors.
- **A stopping node** serves a trusted proxy for 600 ms after its health check fails, which fixes [the large submission](bug-haproxy-restart-reads-fail.md).
- **A flood from several addresses** has no fix in the configuration. A rule that runs before the handshake can only accept or reject, not queue by address, and rejecting
  [lost a CA's burst](bug-haproxy-connection-flood.md). TCP passthrough to `public_tls`, with the PROXY protocol, gets the node's queue.
- **The closed connection after a connect timeout** is [intended by HAProxy](bug-haproxy-closes-without-response.md), whose maintainers confirmed that in their issue 2375.

## One GiB

`TestBudgetsOfThePublicPortFitOneGiB` stays an expected failure. The 18,000 submissions that one of two surviving nodes holds for 1.5 s need 350 MiB of connections, and the other budgets alone exceed what 1 GiB leaves.
On two cores, `stress combined` peaked at 798 MiB and lost 0.55 s of issuance, against 800 MiB and 1.67 s before. Its CA shares one address with its flood.

## One step for each processor

The dispatcher granted one step after each poll of the network, which suited the one-core nodes that it was tuned on. On [8-core virtual machines](worst-day-on-machines.md), handshakes then waited for seconds after a failover while
a third of the processors idled, and the rule on busy connections refused 4,000 to 10,000 submissions a second for over 8 s. It now grants a usual step's time for each processor. With that and the concurrent reads of a pull,
a site's loss cost 0.56 s instead of 3.9, in one run each.

# Load generation and history checking

The generator shares cores with the log that it measures, so its CPU time distorts every figure. The checker must be
strict and independent of the server, and must handle an hour at 3,000/s (10.8 million receipts).

All numbers are CPU time on an 8-core machine that was shared with builds and tests (load average 2 to 30). They are
two to three times those of an idle machine: compare only within a table. Each table holds three alternating runs.

## Issuing leaves

| µs per leaf | `x509.CreateCertificate` | DER templates |
|---|---|---|
| P-256 issuer | 339, 343, 321 | 113, 105, 96 |
| P-384 issuer | 2,138, 1,906, 1,788 | 626, 488, 494 |
| RSA-2048 issuer | 3,171, 2,296, 2,613 | 2,624, 2,795, 3,070 |

Templates gain over 3 times for ECDSA, where `CreateCertificate` also verifies each signature. They gain nothing
measurable for RSA, which is 55% of the mix and would alone have taken over 4 cores at 3,000/s.

A verifier cannot tell how many primes a modulus has, and signing by the Chinese remainder theorem gets cheaper with
more. `crypto/rsa` applies it only to two primes, so the test CA does it with `math/big`.

| Primes | µs per signature |
|---|---|
| 2, `crypto/rsa` | 2,454, 2,008, 1,321 |
| 2, `math/big` | 4,038, 2,035, 1,402 |
| **4** | 1,013, 467, 551 |
| 6 | 820, 524, 772 |
| 8 | 502, 490, 480 |
| 16 | 363, 245, 325 |

The guess was that cost falls with the square of the prime count, and the first version used 6. Past 4 the curve is
nearly flat. We kept 4: its 512-bit factors are beyond known factoring results, while the 128-bit factors of a 16-prime
key would let anyone submit to a test log. Creating the CA also fell from 2.6 s with 6 primes to 1.3 s.

Subject keys are random odd 2048-bit numbers, since nobody needs their private keys. Real tiles shrink 4.24 times under
gzip. The first P-256 leaves shrank 4.29 times, so each leaf got a second random domain. Precertificate entries now
shrink 3.31 (RSA), 4.20 (P-256) and 4.00 (P-384) times, to 684, 491 and 523 bytes against the real 375.

## Sending

| µs per POST, 50 connections, constant response | |
|---|---|
| `net/http` | 98, 111, 111 |
| **`fasthttp`** | 30, 29, 20 |

`fasthttp` has no contexts, so connections close when the run's context ends. It does not notice dead idle connections,
so a transport error empties that endpoint's pool. The checker uses `net/http`, as monitors do.

The whole generator, recording, against a constant response (single runs):

| Mode | µs per receipt |
|---|---|
| Open loop at 3,000/s, signing the mix | 936 |
| The same from a corpus | 224, 190 |
| Closed loop from a corpus, 200 connections, 30,000/s | 76 |

The open loop costs more because each arrival wakes threads: the Go scheduler is 30% of its profile and system calls
25%. Batching arrivals would save that, but would also hand the log ready-made batches, so we did not.

Bulk monitors would spend more on decompressing a tile than the log spends on serving it. They hash the compressed
bytes and decompress only content that they have not seen. This was reasoned, not measured.

## Record and checker

The record holds two digests per submission instead of the leaf: one of the signed entry, and one of the precertificate
and fingerprints, which no leaf hash covers. The checker takes the bytes from the final tree, compares digests, and
verifies the SCT over those bytes. That is about 170 bytes per submission against about 2.8 KB for the request, and no
signature verification during the run.

Holding 10.8 million receipts in memory would take gigabytes. One sequential pass checks statuses and real-time order,
and spills each response to a file per 32,768 entries. A parallel pass downloads each tile once and checks its
responses. Keys are spilled by hash to find repeated ones. What still grows is 1 byte per 8 entries (upper tile levels)
and 1 byte per millisecond and shard (write gaps).

One run: 680,539 receipts with 1.2 KB leaves took 104 CPU seconds (153 µs each) and 149 MB. It took 71 s at a load
average of 30. That extrapolates to about 20 s per million on 8 free cores, which has not been measured.

That run started, by mistake, while its record was still being written, and reported 62,459 false violations: receipts
newer than the final checkpoint. The checker now fixes the length of every record before it reads a checkpoint.

A write gap counts only time during which a new valid submission was pending. The interval between receipts would report
idle shards as outages, and answers to duplicates would hide a dead sequencer.

## Against another log

A checker tested only against our own formats could share our misreading of them. Two short runs against TesseraCT
v0.1.1 (8,725 receipts, 455 checkpoints, 238 tile reads) passed every P1, P2 and P3 rule. The checker reported status
500 for valid submissions and write gaps, nearly all while the machine was overloaded, and different signatures for
duplicates, which static-ct-api permits and our P5 does not.

## Invalid leaves

`--invalid-share` first replaced signature bytes of an earlier leaf. But a precertificate's logged content excludes its
signature, so tilelog answered such a leaf as a duplicate, and `verify-history` reported 88 false violations beside 32,154
receipts. Verifying the signatures of duplicates would have hidden that, at the cost of one verification each. The generator
changes the serial number instead. `TestInvalidSubmissionsGetNoReceipt` fails with the old generator.

## 100,000 submissions per second

The generator took 380 µs per submission, so 100,000/s needed 38 cores or a corpus of 77 MB per second of the run. The
figures from here on are from 2 to 4 cores of a 32-core EPYC at a load average of 15 to 30, whose other work shows as noise.
100,000/s on 12 cores was not run, for lack of idle cores.

### Signing

| µs per leaf | RSA-2048 | P-256 | P-384 |
|---|---|---|---|
| f6fdc95 | 368, 395, 388 | 38, 39, 40 | 210, 252, 266 |
| With the signers below (one run) | 24 | 16 | 21 |
| And DER built in one buffer (15 allocations, not 114) | 11, 14, 16, 15 | 6, 8, 8, 9 | 9, 11, 12, 12 |

The leaves' sizes and gzip ratios are unchanged, and 500 TBSCertificates hashed the same before and after the second change.

**RSA.** The table of prime counts above is flat because of `math/big`, not of the arithmetic. With 32 primes of 64 bits, an
exponentiation is about 95 one-word Montgomery multiplications, and the 32 are independent, so the processor overlaps them. The
modulus has 2048 bits and e is 65537, so verifying costs the same. This reverses the earlier choice: such a key can be factored in seconds.
A corpus of signatures would have kept the keys safe, but needs 0.4 core-seconds per 1,000 leaves before each run.

**ECDSA.** A pool of precomputed nonces would repeat r, and costs start-up time in proportion to its size. We keep 64 nonces and
add one fixed step to each: an affine addition and the nonce's inverse, with both inversions shared by the batch, take 12 modular multiplications
with the signature. `math/big` suffices. No r repeats. Related nonces reveal the key, and a user may pass any key in
`--ca`. Recognizing our issuer names would have exposed the CAs of earlier releases, which promised more. So `Create` adds an extension to its issuers, and only
those get the fast path. `Issuer.IssueLeaf` stays deterministic for tests.

| Whole generator, closed loop, constant response, 3 cores | µs per receipt | Receipts/s |
|---|---|---|
| f6fdc95 | 378, 376, 390 | 7,700, 7,700, 7,400 |
| f6fdc95 with a new CA (32 primes in `math/big`) | 189, 214, 215 | 15,200, 13,300, 13,300 |
| Now | 39, 55, 39 | 71,700, 49,800, 70,200 |

The open loop takes 54 to 65 µs at 36,000/s: 30% leaves, 26% system calls. Its serial parts are the recorder (2.3 µs) and the schedule (1.6 µs).

### A backlog slowed the generator down

On two cores, 40,000/s offered gave 13,000/s, and even 25,000/s lost most of its first second. A late schedule starts a goroutine and a
connection for each submission, which makes it later still.

| Change | Effect |
|---|---|
| Encode a request only once it has a connection | 14,300/s of 40,000: within the noise. Kept, because a waiting submission holds no request buffer. |
| Yield after each 32 new workers | No gain beside the table change below; removed. |
| Yield after each leaf | None; removed. |
| **Grow the descriptor table at the start** | Receipts in the first second of 36,000/s: 16,300, 7,300, 4,200, 12,600 without; 36,000, 35,900, 31,900, 36,000 with. |
| `GOGC=400` | Overloaded on 2 cores: 14,500 and 14,100/s became 31,200/s. On 3 cores: 39,400, 28,700, 31,400 became 36,700, 38,400, 31,500. None below saturation. |

Our first guess was the Go scheduler, hence the two yields. The cause is probably that Linux waits for an RCU grace period at each doubling of a threaded process's descriptor table, and blocks `socket`
meanwhile; we measured the remedy, not the wait. Of 17 runs at 36,000/s with the table grown, 6 still had a p99 of 0.5 to 1.4 s, with either `GOGC`. We did not separate the
host, the one-core server and the generator there. The harness ramps each step up, and reports a client that fell behind.

A tailing monitor on one connection needs two round trips per 256 entries, so at 2 ms it cannot exceed 64,000 entries/s, and would
have understated the read load. It now adds connections, but only above 8,192 new entries per poll, so that lighter workloads are unchanged.

Following weights is the default of the commands but not of the package: it would move traffic away from the sequencer in fault tests, and make them easier.
For the same reason a failed endpoint keeps its weight.

### Checking

| 355,297 receipts, 4 cores shared with the log | CPU seconds | Seconds |
|---|---|---|
| f6fdc95 | 36.1, 41.3, 41.2 | 11.8, 13.7, 13.5 |
| Now | 20.8, 21.7, 20.3 | 6.9, 7.3, 6.8 |

| From profiles, µs per receipt | Before | After |
|---|---|---|
| Signature: a table of the log key's multiples replaces 256 doublings by 26 additions | 75 | 32 |
| The serial scan: only duplicates and reads pass through the cache of recent claims | 6.3 | 4.1 |

Records are now scanned in parallel, and three partitions are read while others are checked; four cores cannot show that gain. The table is the checker's own
code on `nistec`, not the server's, and `crypto/ecdsa` confirms each rejection. `GOGC=400` gained nothing here. By these figures 8 cores check 90,000 receipts/s (not measured).
Each of several clients downloads every data tile of the run, since their entries interleave. Recording leaf hashes would avoid that, but not check the stored chains.

### One command for the table

`tilelog-harness throughput` runs nothing on other machines, so a node exports its processors' times and its disk writes. It sums only the processors
that it may run on, which makes the same figure right for pinned nodes on one machine. `go_sched_gomaxprocs_threads` was the first source for the core count, but
nodes lower it when idle: four nodes that could each use four cores reported nine. CPU time per receipt divides by the clients' receipts, not the nodes', because an overloaded node also signs for clients that have left.
Clients exchange latency sketches, as quantiles cannot be combined. Each step is a separate run with a drain, so that one step's backlog does not count in the next.

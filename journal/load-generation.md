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

# The third release against Sunlight, TesseraCT and earlier versions

## Problem

The goal is that three replicas use a quarter of the best unreplicated peer's CPU time per receipt, for every issuer type. The [last comparison](peer-comparison.md) preceded the [request pipeline](request-pipeline.md).

**The goal is met for P-384 and the default mix, and missed for RSA-2048 and P-256.**

## Versions

| Log | Version | Differences from its release | Tuning |
|---|---|---|---|
| tilelog | `76ea336`, `f6fdc95` and the [first version](baseline.md), `30fb1f0`; Go 1.26.8 | | None: `tilelog dev` with three nodes and one shard |
| Sunlight | v0.11.0, with local storage and the SQLite lock; Go 1.27.4 | torchwood v0.11.0; no download of the Tor exit list; no immutable flag on tiles | A period of 200 ms, `GOGC=400` |
| TesseraCT | v0.3.0 for POSIX; Go 1.27.4 | Tessera v1.0.4 and torchwood v0.11.0, and so Badger's default options, no witness policy and no status 413 | Batches of 1,024, checkpoints every 100 ms and polled every 20 ms, raised pushback limits, no telemetry export, `GOGC=400` |

Sunlight v0.12.0, and the untagged commits of torchwood and Tessera that the peers require, were unavailable as modules, and were not measured. Both measured versions have Sunlight's new chain validator.
No later commit to Sunlight's log package has a subject about speed. Tessera v1.0.4 is five months older than TesseraCT expects, so its real release may be faster.

## Method

All server processes of a log shared 4 cores of a 32-core AMD EPYC (Zen 5) virtual machine, and `tilelog load` had 2 others. They used plain HTTP/1.1 on loopback, in a network namespace without another interface, and fsync.
Each run sent the same corpus to an empty log for 8 s, with no duplicates and no monitors that read tiles. The logs alternated within each of three rounds, in a rotated order, over 23 minutes.

- **CPU time** is the servers' user and system time from the start of the load until 0.5 s after its end, divided by all receipts. The file server that served the peers' checkpoints and tiles is not counted.
- **Saturation** is a closed loop. tilelog had 1,536 connections, and 8,000 with the mirror; the peers had 2,000 to 5,000. Rates omit the first 2 s.
- **The highest rate** is an open loop in steps of a tenth of that round's saturated rate, from 0.95 times it; the third step down is twice as large. A step passes if its p99, cold start included, is at most 1 s, and it serves 97% of the offered rate. Without the second condition, 8 s would hide a growing backlog.
- The **mirror** was synchronous, on the test bucket (100 ms, with a p99 of 400 ms), which ran on the client's cores and is not counted. **Without AVX-512** means `GODEBUG=cpu.avx512f=off`.

`verify-history` found all 9,945,714 receipts of the 119 runs valid and in their trees, and no submission ended without one. The only broken rule was Sunlight's 503 without `Retry-After`, in 10 runs.
The client used at most 1.47 cores. It fell behind in two steps, which had already overloaded a peer.

Other work ran on the other cores, and shared the disk and the cache: the load average was 20 to 94. Steal on the servers' cores had a median of 0.1% and a maximum of 10%. The same cell varied by up to 1.4 times, so ratios are within a round.

## Results

CPU µs per receipt at saturation, in the three rounds, and receipts per CPU-second at the median:

| | RSA-2048 | P-256 | P-384 | Default mix |
|---|---|---|---|---|
| tilelog | 177, 150, 145 (6,680) | 180, 145, 152 (6,560) | 173, 172, 136 (5,800) | 159, 156, 156 (6,400) |
| tilelog without AVX-512 |  |  |  | 170, 199, 203 (5,020) |
| tilelog with the mirror |  |  |  | 195, 174, 194 (5,150) |
| Sunlight | 369, 331, 286 (3,020) | 430, 405, 395 (2,470) | 1,723, 1,741, 1,708 (580) | 725, 757, 685 (1,380) |
| TesseraCT | 377, 318, 426 (2,650) | 422, 414, 423 (2,370) | 1,705, 1,542, 1,530 (650) | 824, 670, 720 (1,390) |
| `f6fdc95` | 348, 307, 378 (2,870) | 373, 344, 328 (2,900) | 451, 538, 512 (1,950) | 415, 334, 332 (2,990) |
| `30fb1f0` | 250, 232, 304 (4,000) | 288, 280, 333 (3,470) | 1,204, 849, 1,044 (960) | 540, 453, 441 (2,210) |
| **Against the better peer** | 0.48, 0.47, 0.51: **missed** | 0.43, 0.36, 0.39: **missed** | 0.10, 0.11, 0.09: met | 0.22, 0.23, 0.23: met |
| Against `f6fdc95` | 0.51, 0.49, 0.38 | 0.48, 0.42, 0.47 | 0.38, 0.32, 0.27 | 0.38, 0.47, 0.47 |
| Against `30fb1f0` | 0.71, 0.65, 0.48 | 0.62, 0.52, 0.46 | 0.14, 0.20, 0.13 | 0.29, 0.34, 0.35 |

The default mix meets the goal only because of its P-384 issuers. Without AVX-512 its ratios are 0.23, 0.30 and 0.30, and with the mirror 0.27, 0.26 and 0.28, so **both miss it**.

With the default mix:

| | Highest rate at a p99 of 1 s | Cores at 3,000/s | p99 at 3,000/s, ms |
|---|---|---|---|
| tilelog | 22,300; 24,800; 22,800 | 1.23, 1.19, 1.50 | 26, 31, 38 |
| Sunlight | 4,500; 4,500; 4,700 | 2.46, 2.34, 2.42 | 277, 306, 312 |
| TesseraCT | 4,500; 5,000; 5,700 | 2.36, 2.29, 2.45 | 312, 312, 318 |
| `f6fdc95` | 9,300; 10,200; 6,900 | 1.65, 1.45, 1.63 | 29, 33, 27 |
| `30fb1f0` | 7,900; 6,800; 6,700 | 3.01, 3.12, 3.15 | 28, 83, 37 |

At 3,000/s, three nodes use 0.52, 0.52 and 0.62 times the better peer's CPU time, at about a tenth of its p99. A receipt then costs 400 to 500 µs, because the cost of rounds [is spread over fewer entries](reference-cpu.md).
These runs end before the first segment of 65,536 entries, so they include no sealing. No run is long enough for any log's index to outgrow its memory.

## Why RSA-2048 and P-256 miss

One more saturated run of each with RSA-2048 issuers, under `perf record` with the kernel included. tilelog's had a steal of 5%, and was slower than those above. Stacks are classified by package and function, so the rows are approximate.

| | tilelog, three nodes: % | µs | Sunlight: % | µs |
|---|---|---|---|---|
| Verification | 3.6 | 7 | 25.1 | 93 |
| Signing; in tilelog with its verification | 14.2 | 28 | 9.7 | 36 |
| HTTP: system calls | 9.9 | 20 | 4.8 | 18 |
| HTTP: the rest | 9.7 | 19 | 9.7 | 36 |
| JSON and certificate parsing | 7.3 | 14 | 3.0 | 11 |
| The rest of the handler | 10.3 | 20 | 17.2 | 64 |
| Commit; in tilelog with forwarding, three WALs and the lock | 23.7 | 47 | 16.0 | 59 |
| Index, and in tilelog sealing | 8.3 | 16 | 2.8 | 10 |
| Collector, scheduler, other | 13.0 | 26 | 11.5 | 43 |
| Total | | 198 | | 370 |

tilelog costs about the same for every issuer type, because verification is a small part of it. The ratio therefore follows the peer's verifier: a P-384 issuer costs the peers 1,200 to 1,400 µs more than an RSA-2048 one.
With RSA-2048, a quarter of Sunlight's median is 83 µs, which is the [estimated limit](request-pipeline.md#where-the-cpu-time-goes) of 80. The two signature operations, the HTTP system calls and the commit are 51% of tilelog's median of 150 µs, or 77.
Everything else would have to cost almost nothing. No function has more than 3.5% of the profile, and [the known options](request-pipeline.md#what-stands-in-the-way-of-a-third) are each bounded at under a tenth.

## Wrong guesses and failures

- **`f6fdc95` is slower than the first version** with RSA-2048 issuers, by 1.2 to 1.4 times. Its profile has 22% in the re-encoding of precertificates, which has since been removed. Ratios against `f6fdc95` include the repair of that regression.
- **The peers are cheaper than the earlier ratios assumed.** With RSA-2048, they cost about as much as three nodes of `f6fdc95`.
- **Sunlight did not fill its cores**: they were 8 to 29% idle at saturation, and tilelog's 7 to 19%. More connections made it refuse submissions that had waited 1 s for its pool's lock. Its rates may be below its best.
- **Every log serves less than its capacity when it is offered more.** In one step, today's build served 18,900 of 25,200/s, where it had served 24,000 in a closed loop. The peers fell to about three quarters too.
- TesseraCT without its publication awaiter was no cheaper in two trials (334 and 407 µs, against 398 and 332). It also returns receipts that no checkpoint covers yet, which `verify-history` rejected, so the awaiter stayed on.

The settings came from about 50 trials on two busy cores, whose noise exceeded every difference but that of `GOGC=400` for Sunlight (4 to 25% in five pairs), and from these 5 s trials with RSA-2048 on the four cores:

| Log | Settings | Connections | µs per receipt | Receipts/s |
|---|---|---|---|---|
| Sunlight | 100 ms | 3,000 | 392 | 7,986 |
| Sunlight | 100 ms, `GOGC=400` | 3,000 | 337 | 9,376 |
| Sunlight | 200 ms, `GOGC=400` | 5,000 | 311 | 11,683 |
| TesseraCT | Batches of 1,024, `GOGC=400` | 4,000 | 306 | 13,220 |
| TesseraCT | Batches of 256 or 50 ms, `GOGC=400` | 2,000 | 390 | 8,699 |

## Every run

In the order in which they ran. The load is a number of connections or an offered rate; * marks a step that did not pass. Idle and steal are of the servers' cores, and the load average is the machine's.

| Round | Log | Issuers | Load | Receipts/s | µs per receipt | p99, ms | Refusals | Idle, % | Client cores | Steal, % | Load average |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | tilelog | RSA-2048 | 1,536 | 20,840 | 177 | 161 | 0 | 9 | 1.11 | 1.7 | 32 |
| 1 | Sunlight | RSA-2048 | 5,000 | 8,358 | 369 | 1,122 | 67 | 29 | 0.43 | 2.6 | 31 |
| 1 | `f6fdc95` | RSA-2048 | 1,536 | 11,308 | 348 | 318 | 0 | 9 | 0.67 | 0.5 | 31 |
| 1 | TesseraCT | RSA-2048 | 5,000 | 10,222 | 377 | 752 | 0 | 14 | 0.60 | 0.2 | 30 |
| 1 | `30fb1f0` | RSA-2048 | 1,536 | 15,154 | 250 | 189 | 0 | 8 | 0.81 | 0.0 | 29 |
| 1 | tilelog | P-256 | 1,536 | 20,476 | 180 | 158 | 0 | 7 | 1.08 | 3.4 | 28 |
| 1 | Sunlight | P-256 | 5,000 | 7,728 | 430 | 1,168 | 250 | 23 | 0.41 | 0.7 | 26 |
| 1 | `f6fdc95` | P-256 | 1,536 | 11,056 | 373 | 1,240 | 1,857 | 16 | 0.60 | 0.1 | 27 |
| 1 | TesseraCT | P-256 | 5,000 | 8,964 | 422 | 865 | 0 | 14 | 0.57 | 0.1 | 26 |
| 1 | `30fb1f0` | P-256 | 1,536 | 12,817 | 288 | 222 | 0 | 7 | 0.75 | 0.1 | 25 |
| 1 | tilelog | P-384 | 1,536 | 22,537 | 173 | 161 | 0 | 9 | 1.07 | 0.4 | 25 |
| 1 | Sunlight | P-384 | 2,000 | 2,294 | 1,723 | 1,964 | 292 | 19 | 0.11 | 0.1 | 22 |
| 1 | `f6fdc95` | P-384 | 1,536 | 9,035 | 451 | 2,214 | 4,058 | 15 | 0.51 | 0.1 | 22 |
| 1 | TesseraCT | P-384 | 2,000 | 2,260 | 1,705 | 1,240 | 0 | 7 | 0.19 | 0.1 | 21 |
| 1 | `30fb1f0` | P-384 | 1,536 | 3,537 | 1,204 | 3,800 | 5,471 | 8 | 0.38 | 0.4 | 21 |
| 1 | tilelog | Mix | 1,536 | 23,473 | 159 | 152 | 0 | 9 | 1.04 | 0.2 | 22 |
| 1 | Sunlight | Mix | 3,000 | 4,765 | 725 | 1,015 | 13 | 15 | 0.25 | 0.1 | 23 |
| 1 | `f6fdc95` | Mix | 1,536 | 8,887 | 415 | 475 | 482 | 12 | 0.58 | 0.6 | 28 |
| 1 | TesseraCT | Mix | 3,000 | 4,770 | 824 | 1,036 | 0 | 11 | 0.35 | 0.7 | 30 |
| 1 | `30fb1f0` | Mix | 1,536 | 7,520 | 540 | 484 | 190 | 14 | 0.48 | 0.2 | 31 |
| 1 | tilelog without AVX-512 | Mix | 1,536 | 22,876 | 170 | 158 | 0 | 8 | 0.95 | 0.0 | 32 |
| 1 | tilelog with the mirror | Mix | 8,000 | 18,574 | 195 | 900 | 0 | 22 | 0.85 | 0.1 | 27 |
| 1 | tilelog | Mix | 3,000/s | 2,979 | 409 | 26 | 0 | 72 | 0.27 | 0.6 | 25 |
| 1 | Sunlight | Mix | 3,000/s | 2,999 | 820 | 277 | 0 | 43 | 0.26 | 0.3 | 23 |
| 1 | `f6fdc95` | Mix | 3,000/s | 2,962 | 552 | 29 | 0 | 62 | 0.27 | 0.5 | 20 |
| 1 | TesseraCT | Mix | 3,000/s | 3,007 | 788 | 312 | 0 | 45 | 0.28 | 0.1 | 22 |
| 1 | `30fb1f0` | Mix | 3,000/s | 2,988 | 1,003 | 28 | 0 | 28 | 0.39 | 0.7 | 23 |
| 1 | tilelog | Mix | 22,300/s | 22,131 | 166 | 475 | 0 | 13 | 1.02 | 0.1 | 23 |
| 1 | tilelog | Mix | 24,600/s* | 25,374 | 165 | 1,370 | 2,361 | 7 | 1.13 | 0.0 | 25 |
| 1 | Sunlight | Mix | 4,500/s | 4,416 | 782 | 456 | 0 | 16 | 0.38 | 0.5 | 27 |
| 1 | Sunlight | Mix | 5,000/s* | 3,803 | 879 | 4,199 | 748 | 16 | 0.47 | 1.9 | 30 |
| 1 | `f6fdc95` | Mix | 8,400/s | 8,334 | 401 | 164 | 0 | 20 | 0.53 | 0.2 | 29 |
| 1 | `f6fdc95` | Mix | 9,300/s | 9,200 | 384 | 389 | 0 | 17 | 0.57 | 0.1 | 32 |
| 1 | `f6fdc95` | Mix | 10,200/s* | 10,265 | 385 | 1,426 | 3,325 | 16 | 0.60 | 0.0 | 33 |
| 1 | TesseraCT | Mix | 4,500/s | 4,608 | 771 | 331 | 0 | 17 | 0.41 | 0.2 | 33 |
| 1 | TesseraCT | Mix | 5,000/s* | 3,544 | 858 | 2,598 | 0 | 9 | 0.63 | 0.7 | 32 |
| 1 | `30fb1f0` | Mix | 7,100/s | 7,182 | 530 | 158 | 0 | 8 | 0.57 | 0.1 | 36 |
| 1 | `30fb1f0` | Mix | 7,900/s | 7,905 | 494 | 447 | 231 | 5 | 0.60 | 0.0 | 36 |
| 1 | `30fb1f0` | Mix | 8,600/s* | 8,313 | 508 | 1,168 | 1,029 | 9 | 0.56 | 0.1 | 37 |
| 2 | `f6fdc95` | RSA-2048 | 1,536 | 13,029 | 307 | 306 | 0 | 8 | 0.67 | 0.1 | 40 |
| 2 | TesseraCT | RSA-2048 | 5,000 | 12,418 | 318 | 737 | 0 | 13 | 0.62 | 0.1 | 41 |
| 2 | `30fb1f0` | RSA-2048 | 1,536 | 16,603 | 232 | 185 | 0 | 8 | 0.79 | 0.0 | 38 |
| 2 | tilelog | RSA-2048 | 1,536 | 25,543 | 150 | 137 | 0 | 8 | 1.07 | 0.1 | 40 |
| 2 | Sunlight | RSA-2048 | 5,000 | 10,002 | 331 | 848 | 0 | 26 | 0.42 | 0.3 | 43 |
| 2 | `f6fdc95` | P-256 | 1,536 | 12,136 | 344 | 568 | 919 | 14 | 0.61 | 0.2 | 43 |
| 2 | TesseraCT | P-256 | 5,000 | 9,119 | 414 | 918 | 0 | 14 | 0.57 | 0.1 | 42 |
| 2 | `30fb1f0` | P-256 | 1,536 | 14,162 | 280 | 218 | 0 | 6 | 0.77 | 0.1 | 41 |
| 2 | tilelog | P-256 | 1,536 | 22,936 | 145 | 193 | 0 | 19 | 0.99 | 0.2 | 43 |
| 2 | Sunlight | P-256 | 5,000 | 8,734 | 405 | 937 | 158 | 20 | 0.40 | 0.3 | 41 |
| 2 | `f6fdc95` | P-384 | 1,536 | 7,647 | 538 | 2,399 | 3,754 | 13 | 0.54 | 0.8 | 38 |
| 2 | TesseraCT | P-384 | 2,000 | 2,588 | 1,542 | 1,398 | 0 | 7 | 0.19 | 0.0 | 34 |
| 2 | `30fb1f0` | P-384 | 1,536 | 4,853 | 849 | 2,598 | 4,470 | 11 | 0.36 | 0.0 | 35 |
| 2 | tilelog | P-384 | 1,536 | 22,544 | 172 | 161 | 0 | 8 | 1.08 | 0.5 | 36 |
| 2 | Sunlight | P-384 | 2,000 | 2,199 | 1,741 | 1,887 | 188 | 17 | 0.12 | 0.1 | 35 |
| 2 | `f6fdc95` | Mix | 1,536 | 12,046 | 334 | 359 | 0 | 6 | 0.61 | 0.0 | 33 |
| 2 | TesseraCT | Mix | 3,000 | 5,888 | 670 | 767 | 0 | 7 | 0.41 | 0.1 | 33 |
| 2 | `30fb1f0` | Mix | 1,536 | 9,069 | 453 | 430 | 266 | 3 | 0.56 | 0.1 | 36 |
| 2 | tilelog | Mix | 1,536 | 23,606 | 156 | 140 | 0 | 8 | 1.11 | 0.2 | 34 |
| 2 | Sunlight | Mix | 3,000 | 4,707 | 757 | 1,545 | 439 | 26 | 0.23 | 0.2 | 29 |
| 2 | tilelog without AVX-512 | Mix | 1,536 | 20,328 | 199 | 240 | 0 | 6 | 0.93 | 0.2 | 33 |
| 2 | tilelog with the mirror | Mix | 8,000 | 16,870 | 174 | 1,608 | 3,169 | 5 | 0.68 | 0.0 | 37 |
| 2 | `f6fdc95` | Mix | 3,000/s | 2,982 | 484 | 33 | 0 | 51 | 0.24 | 0.0 | 34 |
| 2 | TesseraCT | Mix | 3,000/s | 3,030 | 764 | 312 | 0 | 37 | 0.27 | 0.3 | 33 |
| 2 | `30fb1f0` | Mix | 3,000/s | 2,984 | 1,039 | 83 | 0 | 18 | 0.38 | 1.1 | 33 |
| 2 | tilelog | Mix | 3,000/s | 3,024 | 397 | 31 | 0 | 58 | 0.26 | 0.2 | 32 |
| 2 | Sunlight | Mix | 3,000/s | 3,010 | 781 | 306 | 0 | 31 | 0.26 | 0.2 | 35 |
| 2 | `f6fdc95` | Mix | 11,400/s* | 6,996 | 515 | 11,190 | 174,291 | 18 | 1.01 | 0.0 | 35 |
| 2 | `f6fdc95` | Mix | 10,200/s | 10,178 | 368 | 205 | 0 | 11 | 0.60 | 0.1 | 35 |
| 2 | TesseraCT | Mix | 5,600/s* | 5,364 | 684 | 535 | 0 | 11 | 0.45 | 0.0 | 34 |
| 2 | TesseraCT | Mix | 5,000/s | 4,949 | 676 | 282 | 0 | 21 | 0.38 | 0.0 | 32 |
| 2 | `30fb1f0` | Mix | 8,600/s* | 8,735 | 480 | 1,608 | 2,457 | 3 | 0.67 | 0.1 | 30 |
| 2 | `30fb1f0` | Mix | 7,700/s* | 6,618 | 599 | 5,446 | 17,761 | 4 | 0.77 | 0.9 | 28 |
| 2 | `30fb1f0` | Mix | 6,800/s | 6,924 | 567 | 271 | 127 | 7 | 0.59 | 0.4 | 31 |
| 2 | tilelog | Mix | 22,400/s | 22,322 | 161 | 430 | 0 | 14 | 0.99 | 0.1 | 34 |
| 2 | tilelog | Mix | 24,800/s | 24,590 | 151 | 421 | 0 | 14 | 1.04 | 0.0 | 33 |
| 2 | tilelog | Mix | 27,100/s* | 27,739 | 160 | 1,674 | 5,535 | 12 | 1.14 | 0.1 | 40 |
| 2 | Sunlight | Mix | 4,500/s | 4,509 | 752 | 654 | 0 | 19 | 0.38 | 0.3 | 52 |
| 2 | Sunlight | Mix | 4,900/s* | 4,667 | 786 | 767 | 0 | 8 | 0.44 | 0.2 | 58 |
| 3 | `30fb1f0` | RSA-2048 | 1,536 | 13,250 | 304 | 271 | 0 | 7 | 0.80 | 0.1 | 66 |
| 3 | tilelog | RSA-2048 | 1,536 | 26,171 | 145 | 132 | 0 | 8 | 1.11 | 0.0 | 73 |
| 3 | Sunlight | RSA-2048 | 5,000 | 11,678 | 286 | 722 | 0 | 25 | 0.46 | 0.0 | 75 |
| 3 | `f6fdc95` | RSA-2048 | 1,536 | 9,888 | 378 | 366 | 0 | 7 | 0.66 | 4.3 | 75 |
| 3 | TesseraCT | RSA-2048 | 5,000 | 6,980 | 426 | 1,265 | 0 | 24 | 0.50 | 10.1 | 86 |
| 3 | `30fb1f0` | P-256 | 1,536 | 11,947 | 333 | 255 | 0 | 6 | 0.76 | 1.1 | 91 |
| 3 | tilelog | P-256 | 1,536 | 24,336 | 152 | 135 | 0 | 10 | 1.06 | 0.1 | 90 |
| 3 | Sunlight | P-256 | 5,000 | 8,903 | 395 | 1,056 | 0 | 20 | 0.39 | 0.1 | 87 |
| 3 | `f6fdc95` | P-256 | 1,536 | 12,047 | 328 | 325 | 0 | 7 | 0.66 | 0.1 | 90 |
| 3 | TesseraCT | P-256 | 5,000 | 8,132 | 423 | 956 | 0 | 18 | 0.55 | 0.1 | 90 |
| 3 | `30fb1f0` | P-384 | 1,536 | 3,964 | 1,044 | 3,651 | 4,955 | 10 | 0.38 | 0.1 | 89 |
| 3 | tilelog | P-384 | 1,536 | 27,204 | 136 | 122 | 0 | 10 | 1.06 | 0.0 | 89 |
| 3 | Sunlight | P-384 | 2,000 | 2,354 | 1,708 | 1,813 | 222 | 8 | 0.14 | 0.0 | 88 |
| 3 | `f6fdc95` | P-384 | 1,536 | 7,858 | 512 | 2,305 | 4,114 | 12 | 0.55 | 0.1 | 94 |
| 3 | TesseraCT | P-384 | 2,000 | 2,532 | 1,530 | 1,290 | 0 | 6 | 0.21 | 0.0 | 93 |
| 3 | `30fb1f0` | Mix | 1,536 | 8,872 | 441 | 580 | 511 | 4 | 0.56 | 0.0 | 93 |
| 3 | tilelog | Mix | 1,536 | 23,985 | 156 | 140 | 0 | 9 | 1.08 | 0.2 | 93 |
| 3 | Sunlight | Mix | 3,000 | 5,532 | 685 | 1,122 | 81 | 23 | 0.22 | 0.1 | 93 |
| 3 | `f6fdc95` | Mix | 1,536 | 12,460 | 332 | 352 | 0 | 7 | 0.62 | 0.1 | 91 |
| 3 | TesseraCT | Mix | 3,000 | 5,394 | 720 | 956 | 0 | 10 | 0.39 | 0.0 | 88 |
| 3 | tilelog without AVX-512 | Mix | 1,536 | 19,166 | 203 | 201 | 0 | 7 | 0.91 | 0.1 | 84 |
| 3 | tilelog with the mirror | Mix | 8,000 | 18,396 | 194 | 956 | 865 | 20 | 0.85 | 0.1 | 91 |
| 3 | `30fb1f0` | Mix | 3,000/s | 3,006 | 1,049 | 37 | 0 | 24 | 0.43 | 1.1 | 93 |
| 3 | tilelog | Mix | 3,000/s | 3,016 | 500 | 38 | 0 | 60 | 0.33 | 5.4 | 92 |
| 3 | Sunlight | Mix | 3,000/s | 3,016 | 807 | 312 | 0 | 43 | 0.28 | 0.1 | 87 |
| 3 | `f6fdc95` | Mix | 3,000/s | 2,965 | 544 | 27 | 0 | 64 | 0.27 | 0.1 | 84 |
| 3 | TesseraCT | Mix | 3,000/s | 3,011 | 816 | 318 | 0 | 42 | 0.31 | 0.2 | 84 |
| 3 | `30fb1f0` | Mix | 8,400/s* | 7,502 | 560 | 4,928 | 14,113 | 7 | 0.70 | 0.1 | 80 |
| 3 | `30fb1f0` | Mix | 7,500/s* | 7,900 | 522 | 1,742 | 2,774 | 5 | 0.64 | 0.1 | 75 |
| 3 | `30fb1f0` | Mix | 6,700/s | 6,645 | 555 | 161 | 0 | 10 | 0.56 | 0.1 | 68 |
| 3 | tilelog | Mix | 22,800/s | 22,641 | 173 | 557 | 74 | 9 | 1.09 | 0.1 | 60 |
| 3 | tilelog | Mix | 25,200/s* | 18,900 | 222 | 7,807 | 118,993 | 10 | 1.47 | 0.2 | 50 |
| 3 | Sunlight | Mix | 5,300/s* | 5,991 | 728 | 1,608 | 0 | 8 | 0.44 | 0.1 | 45 |
| 3 | Sunlight | Mix | 4,700/s | 4,728 | 699 | 331 | 0 | 20 | 0.32 | 0.0 | 40 |
| 3 | `f6fdc95` | Mix | 11,800/s* | 7,159 | 518 | 11,190 | 120,195 | 16 | 0.98 | 0.5 | 37 |
| 3 | `f6fdc95` | Mix | 10,600/s* | 8,819 | 449 | 7,064 | 53,345 | 10 | 0.89 | 0.3 | 38 |
| 3 | `f6fdc95` | Mix | 9,300/s* | 9,510 | 422 | 1,191 | 1,222 | 8 | 0.69 | 0.2 | 34 |
| 3 | `f6fdc95` | Mix | 6,900/s | 6,903 | 426 | 102 | 0 | 30 | 0.44 | 0.1 | 34 |
| 3 | TesseraCT | Mix | 5,100/s | 5,120 | 649 | 288 | 0 | 21 | 0.36 | 0.0 | 30 |
| 3 | TesseraCT | Mix | 5,700/s | 5,566 | 695 | 752 | 0 | 9 | 0.46 | 0.1 | 27 |
| 3 | TesseraCT | Mix | 6,200/s* | 4,017 | 842 | 4,035 | 0 | 10 | 0.52 | 1.0 | 26 |

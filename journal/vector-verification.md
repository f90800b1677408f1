# Verifying signatures in vector lanes

## Problem

Verification took 111 of a receipt's 500 µs, and most of a receipt from a P-384 issuer. The tables of
[signature-verification.md](signature-verification.md) were near the limit of `nistec`, and only 16 keys had one. A batch is whatever
is waiting: 1 to 3 signatures at 3,000/s, and 16 to 64 of mixed keys at saturation. The targets were 5 µs for RSA-2048
and P-256, 15 µs for P-384, and half of the P-384 time without AVX-512.

Times are µs of wall time per signature on one thread of a shared AMD EPYC (Zen 5), with Go 1.26.8 and under 1% steal. They
include parsing and inversion. Runs alternate, and a cell is the median, with the worst run in parentheses. Signatures are distinct, and
Zipf-distributed (1.1) over the keys. Nothing was measured on an Intel processor, or in a node whose other work evicts the tables from the caches.

```sh
go test ./internal/base/sigverify -run '^$' -bench VerifyBatch   # GODEBUG=cpu.avx512f=off for ADX
```

## Result

Batches of 32, three runs. "Before" is f6fdc95's verifier, which remains as the fallback.

| Key | Keys | Before | IFMA | ADX (no AVX-512) |
|---|---|---|---|---|
| RSA-2048 | 4 | 23.7 (25.5) | **3.9** (4.1) | 18.0 (20.5) |
| RSA-3072 | 2 | 79 (79) | 6.8 (7.0) | 42 (43) |
| RSA-4096 | 1 | 132 (132) | 10.5 (10.9) | 74 (79) |
| P-256 | 1 | 27.6 (28.9) | 3.4 (3.4) | 10.5 (10.5) |
| P-256 | 8 | 32.1 (33.3) | **3.4** (3.4) | 9.8 (10.9) |
| P-256 | 100 | 43.5 (44.5) | 3.8 (3.9) | 11.2 (12.2) |
| P-256 | 5,000 | 48.8 (52.8) | 7.1 (7.3) | 23.6 (24.4) |
| P-384 | 8 | 105 (126) | **6.9** (7.1) | **29** (32) |
| P-384 | 100 | 274 (296) | 12.6 (12.7) | 62 (66) |

By batch size, five runs:

| | 1 | 2 | 4 | 8 | 32 | 64 |
|---|---|---|---|---|---|---|
| IFMA, RSA-2048 | 3.9 (4.5) | 3.8 (4.6) | 3.9 (4.3) | 3.9 (4.1) | 3.8 (4.1) | 3.9 (4.1) |
| IFMA, P-256, 8 keys | 7.0 (7.2) | 5.2 (5.7) | 4.1 (4.9) | 3.8 (4.0) | 3.5 (3.8) | 3.4 (3.5) |
| IFMA, P-256, 5,000 keys | 10.2 (10.7) | 8.1 (9.1) | 7.6 (7.9) | 6.9 (7.3) | 6.9 (7.4) | 6.5 (6.9) |
| IFMA, P-384, 8 keys | 11.5 (12.2) | 8.9 (9.4) | 7.9 (8.5) | 7.3 (8.0) | 6.9 (7.2) | 6.6 (7.2) |
| ADX, P-256, 8 keys | 13.8 (15.7) | 12.5 (12.6) | 12.0 (12.5) | 10.8 (13.7) | 10.6 (11.4) | 11.0 (11.6) |
| ADX, P-384, 8 keys | 32 (39) | 30 (34) | 31 (32) | 28 (31) | 29 (33) | 28 (30) |

## The assembly only proves

The earlier journal rejected our own arithmetic because a carry fault would reject a valid certificate permanently. Now
the assembly answers "proven" or "not proven", and the earlier verifier decides whatever is not proven. That also removes every special
case from the fast path. An addition of equal or opposite points makes ZZ zero for good, and the final comparison requires ZZ ≠ 0. An x above
the order is simply not proven. The price is that an invalid signature costs both paths.

## ECDSA: one signature over 8 lanes

The plan was one signature per lane, with a second path for lone signatures. Counting showed that one path suffices. Counts are multiplications
of 8 lanes (M) per P-384 signature, with 80 table entries; only the chosen design was built.

| Design | Lone | In a batch of 8 |
|---|---|---|
| One signature per lane | 790 | 99 |
| Each lane adds an eighth of the entries, then 3 additions across lanes | 130 | 130 |
| **The same, with up to 8 signatures sharing each level of that tree** | 130 | 100 |

So signatures with different keys and table shapes mix freely. Odd signed digits mean that no lane ever has a zero digit, so no addition needs a mask.
ADX runs the same Go code with kernels that loop over the lanes, so the formulas, tables and batching exist once.

| | P-256 | P-384 |
|---|---|---|
| Multiplication of 8 lanes, IFMA: throughput; latency, ns | 16; 26 | 36; 40 |
| Subtraction of 8 lanes, IFMA, ns | 9 | 12 |
| Multiplications per signature, and their time alone | 70 M, 1.1 µs | 100 M, 3.6 µs |
| Measured in batches | 3.4 µs | 6.9 µs |
| One inversion modulo the order (division steps), shared by 32 signatures | 2.0 µs | 3.3 µs |

The rest is subtractions, table reads and Go calls. The inversion is most of a lone signature's extra cost.

### Each change by itself

| Change; 8 keys, batches of 32 | P-256 | P-384 |
|---|---|---|
| Load exactly an element's bytes instead of a masked 64 | 4.2 to 3.1 | 8.8 to 6.9 |
| Prefetch the next signature's entries | 4.5 to 3.1 | 9.4 to 6.9 |
| ADX: reduce with the prime's sparse form, and start the first row without additions | 13.6 to 10.1 | 32.5 to 27.7 |

The masked load was a wrong guess: 22% of the time went to loads in spite of prefetching, apparently because a masked load also waits for the cache line of its unused bytes.

### Table shapes

| Window bits; IFMA, batches of 32 | P-256, 1 key | P-256, 8 keys | P-384, 8 keys |
|---|---|---|---|
| **Key 8; generator 11 and 12** | 3.5 (3.6) | 3.1 (3.7) | 6.9 (7.3) |
| Key 11 and 10 | 2.9 (3.2) | 3.2 (3.4) | 7.1 (7.5) |
| Key 7 and 6 | 3.8 (3.8) | 4.0 (4.3) | 8.5 (8.9) |
| Generator 8 and 10 | 3.5 (3.9) | 3.8 (4.4) | 7.6 (7.6) |
| Generator 16 (32 and 72 MiB) | 3.1 (3.5) | 3.3 (3.7) | 6.5 (7.3) |

Cache misses cancel what wider tables save. One very frequent key would gain 0.5 µs from a third size, which was not added.

### Many keys

A path without a table needs about 3,000 M for P-256 (estimated), however few of its lanes are in use. For about that cost, a key's first use builds
a compact table: 8 multiples of 8 base points, one base per lane, which leaves an eighth of the doublings. So no path without a table exists.

| IFMA; ADX | KiB | Build, µs | Verification, µs | Keys in 32 MiB |
|---|---|---|---|---|
| P-256, compact | 4 | 82; 149 | 11.5; 46 | 8,192 |
| P-256, wide | 256 | 750; 2,350 | 3.4; 9.8 | 128 |
| P-384, compact | 6 | 195; 336 | 28; 157 | 5,461 |
| P-384, wide | 576 | 1,490; 6,680 | 6.9; 29 | 56 |
| Generator of P-256 | 1,536 | 4,400; 17,100 | | |
| Generator of P-384 | 6,144 | 21,100; 77,200 | | |

A key gets a wide table after 256 uses of its compact one, which cost about three times the build. So plain LRU eviction cannot thrash at a loss, and builds
are short enough to need neither a goroutine nor pacing. Two costs remain. A P-256 key that is used only once costs more than in `crypto/ecdsa` (94 against 60 to 74 µs).
And a process's first signatures on each curve wait for the generator's table.

## RSA: one value's limbs over the lanes

One signature per lane needs about 11,000 IFMA instructions per signature in a full batch, and 90,000 for a lone one. Spreading the 40 limbs over
5 registers needs 16,600 at any batch size, which is 3.2 µs at two per cycle and the nominal 2.6 GHz. It measured 3.8 µs and met the target, so only it was built.
The kernel tracks the lowest limb in a register of its own, so that the next reduction factor does not wait for the shift across registers.

Without AVX-512, an unrolled MULX kernel gains only a quarter on RSA-2048, where `bigmod` already had assembly, and nearly half on longer keys. A dedicated squaring
would save about 18% of its multiplications; it was not built.

## Tests

- Wycheproof's ECDSA vectors run through each backend alone. It proves every valid one except the 10 whose x is above the order, and no invalid one. On the RSA vectors up to 4,096 bits, it proves exactly the valid ones.
- **Wycheproof does not reach our exceptional additions**, because they depend on the order of summation: removing the test of ZZ, which accepts forgeries, passed it.
  `TestExceptionalAdditionsAreNeverProven` solves for the key that makes each addition with a generator entry, and each addition of the tree, exceptional.
- Accepting a redundant zero byte in an integer passed Wycheproof's vectors too, and now has its own test.
- We removed 226 carries (not those inside a row of products) from the assembly, one at a time. At first 25 removals passed the tests. After adding operands whose *product* is an edge value, and
  longer runs of equal limbs, 11 do. Six are unreachable, because P-256's prime is below 2^256 − 2^224. Five are a row's last carry in the orders' multiplications, from
  generator lines that other rows test.
- A backend's tests run only on a processor that has it.

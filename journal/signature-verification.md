# Signature verification and signing

On amd64, this verifier now decides only what [vector-verification.md](vector-verification.md) does not prove.

## Problem

With issuer chains cached, one signature is about 90% of validation, and more with a P-384 issuer. A few issuers sign
nearly everything, yet the standard library treats every key as new.

Times are CPU microseconds on one thread of a shared AMD EPYC, Go 1.26.8: medians of 9 interleaved rounds unless
stated. The machine's speed varied by a factor of 1.7 (P-384 in `crypto/ecdsa`: 740 to 1,260), so compare only within a
column. ECDSA runs use distinct signatures, Zipf-distributed over 8 keys. The designs are in commit `1e0f7ef`:
`GOMAXPROCS=1 go test ./internal/sigverify -run Designs -designs -v`.

## Result

Three alternating runs of `BenchmarkECDSA` and `BenchmarkRSA`, wall time, under heavy load:

| Key | Standard library | `sigverify` |
|---|---|---|
| P-256 | 123, 123, 126 | 49, 48, 50 |
| P-384 | 1,492, 1,245, 1,236 | 213, 189, 187 |
| RSA-2048 | 59, 84, 69 | 30, 48, 47 |
| RSA-3072 | 232, 392, 397 | 101, 157, 162 |
| RSA-4096 | 405, 663, 638 | 169, 256, 225 |

## ECDSA

Verification computes uG + vQ. A table of multiples of Q removes every doubling and leaves one addition per window.

### Roofline

Counts are field multiplications or squarings (M), estimated from the formulas.

| | P-256 | P-384 |
|---|---|---|
| `crypto/ecdsa` | about 4,000 M | about 8,200 M |
| One `nistec` addition | 24 M, 0.63 µs | 14 M, 1.73 µs |
| uG | 462 M, 16 µs (`ScalarBaseMult`) | 33 additions |
| vQ | 24 additions | 43 additions |
| Conversion to affine x | 270 M, 5.2 µs | 400 M, 35 µs |
| Inverse of s (`big.Int.ModInverse`) | 3.4 µs | 5.3 µs |
| **Roofline on `nistec`** | **1,310 M, 40 µs** | **1,460 M, 172 µs** |
| Measured | 49 µs | 189 µs |
| Roofline with mixed additions and no conversion | 450 M | 750 M |

### Window size

One multiplication with a single table, first version. GC is the CPU time that the table adds to each collection; it
is noise for P-256, whose points hold no pointers.

| Bits | P-256 µs | KiB | Build ms | P-384 µs | KiB | Build ms | GC ms |
|---|---|---|---|---|---|---|---|
| 5 | 35.8 | 79 | 0.7 | 137 | 204 | 2.6 | noise |
| 7 | 27.0 | 222 | 1.9 | 105 | 592 | 6.9 | 0.4 |
| 8 | 25.0 | 396 | 3.4 | 97 | 1,036 | 12 | 0.6 |
| 9 | 23.8 | 696 | 6.2 | **90** (keys) | 1,823 | 23 | 0.8 |
| 10 | 22.6 | 1,248 | 11 | 85 | 3,325 | 44 | 1.7 |
| 11 | **21.4** (keys) | 2,304 | 22 | 79 | 5,972 | 73 | 2.5 |
| 12 | 20.4 | 4,224 | 39 | **76** (generator) | 11,088 | 142 | 4.9 |
| 13 | 19.3 | 7,680 | 70 | 72 | 20,160 | 257 | 6.3 |
| 15 | 18.7 | 27,648 | 250 | 67 | 69,888 | 911 | 27 |
| `ScalarBaseMult` | **15.9** (generator) | | | 226 | | | |

Beyond the chosen sizes, twice the memory gains 1 to 5 µs. A key gets a table, built in the background, after 256
recent uses. There are at most 16 (48 MiB with the generator's), and one is replaced only by a key used twice as often.

### Each change by itself

| Change, per multiplication | P-256 | P-384 |
|---|---|---|
| Read all table entries before adding, so that cache misses overlap | 19.5 to 16.4 | 86.6 to 73.5 |
| Take digits from words instead of `big.Int.Bit` | 1.25 to 0.20 | 1.85 to 0.37 |

### The first seconds

At 3,000/s on 4 cores, p99 was high only in the first two seconds of a process. Until 256 uses, a P-384 key cost 750 µs a
signature, and all three nodes then spent 330 ms each on tables. With mixed issuers, the rarer keys kept `crypto/ecdsa` at 15% of
all CPU over the first 7 s.

A key now gets a narrow table (6 bits, and 7 for the P-384 generator) after 8 uses, for the cost of about 10 verifications. The wide
table follows after 256, built with pauses. The two changes were measured only together. Alternating runs of 12 s from a new cluster:

| p99, ms | Before | After |
|---|---|---|
| Mixed issuers | 35, 35, 33, 35 | 22, 25, 22, 28 |
| P-384 | 108, 164, 197, 752 | 74, 40, 104, 67 |
| P-384, first second | 168, 231, 413, 1,168 | 185, 102, 197, 155 |
| P-384, second second | 66, 127, 175, 1,265 | 22, 25, 24, 43 |

The first second remains. Building tables at startup cannot remove it, because issuers are known only from submissions.

### Wrong guesses and rejected designs

- A 13-bit generator table with 20 additions should have beaten `ScalarBaseMult` with 43 on P-256. It only ties, even
  after the two changes above: the exported `Add` always computes a doubling too, and the mixed addition is private.
- Storing P-384 points as bytes would hide them from the collector, but `SetBytes` costs 1.08 µs, 62% of an addition.
- **Own field arithmetic** in unrolled Go, with affine tables, 10 M mixed additions and a projective comparison of r,
  took 28 µs against 47 on P-256, and 63 against 156 on P-384, with equal key windows. This is the remaining headroom.
  It was not adopted: it replaces verified arithmetic and complete formulas by our own carry chains and special cases,
  whose faults random tests rarely reach, and a fault rejects valid certificates permanently. Reconsider it if P-384
  verification dominates a production profile. fiat-crypto's verified field arithmetic would answer half of that
  objection, but its Go module could not be obtained, so it is untested.

## RSA

Exponent 65,537 needs 17 modular multiplications; `bigmod` does 19 with the conversions, within 12% of that roofline.
`crypto/rsa` also recomputes the Montgomery constant on every call.

| Design | 2048 | 3072 | 4096 (machine faster) |
|---|---|---|---|
| `crypto/rsa` | 70 | 416 | 399 |
| `bigmod` with a cached modulus | **47** | 286 | 297 |
| `big.Int.Exp` | 78 | **151** | **167** |
| `big.Int` with Barrett reduction | 74 | 145 | 148 |
| `big.Int`, folding with cached powers of 2 | 57 | 103 | 104 |

We expected `bigmod` to win at every size, but it has no assembly above 2,048 bits. Folding gains a third on the rarer
long keys, which does not justify a reduction of our own. RSA-PSS, SHA-1 and SHA-224 stay in `crypto/rsa`.

## Signing

| P-256 in the standard library | µs | Allocations |
|---|---|---|
| **`Sign(nil, digest, crypto.SHA256)`, RFC 6979** | **35.1** | 55 |
| The same with a copied key, which misses the library's key cache | 35.4 | 65 |
| RFC 6979 with SHA-512 for the nonce | 42.9 | 55 |
| Randomized `SignASN1` | 43.5 | 59 |
| Lower bound: kG and its x coordinate alone | 14.8 | 0 |

No other way of calling it is cheaper. Getting nearer the bound would mean handling the secret nonce ourselves.

# Signing receipts in batches

## Problem

Once verification ran in vector lanes, `crypto/ecdsa` was the largest item of a receipt: 15% of all CPU time, and 55 of the request path's 100 allocations. One wrong signature, or one biased nonce, reveals the log key.

## Options

Times are per signature, on a busy Zen 5 core.

| Option | µs | Allocations | Result |
|---|---|---|---|
| `crypto/ecdsa` | 29 to 30 | 55 | Kept for batches under 6, for processors without the verifier's assembly, and after any failure |
| **One inversion for the batch, in `nistec` and `bigmod`, and a verification of each result** | 4: 28 to 30; 6: 25; 16: 21; 64: 19 | 4 | Chosen |
| The same without AVX-512 | 64: 28 | 4 | Hardly a gain, because the verification takes 10 µs |
| One inversion for the points' coordinates too | 3 less, by the profile | | `nistec` exports no projective coordinates |
| The multiplication in vector lanes | About 10, by an earlier estimate | | It would put secrets in our own assembly, whose table lookups are not constant-time |
| Nonces computed in advance | | | Not deterministic, and a duplicate must get the same bytes from every node |

In [paired runs](request-pipeline.md#each-change-by-itself), a whole receipt became 4 to 8% cheaper. That does not reach the goal by itself, so the choice was close. The new path also verifies what it signs, which the library does not.

## Why it is safe

- The nonce is the first candidate of RFC 6979. If it is out of range, the library signs the whole batch; a test has such a message.
- The HMAC is written out over `crypto/sha256`, because `crypto/hmac` allocates for each of its three keys. A verification cannot detect a wrong nonce, so the tests compare every byte with `crypto/ecdsa`:
  for 70 keys, with digests around the order, and in a fuzz target.
- Only public values, r and s, meet a branch or a variable-time function.
- If one signature of a batch does not verify, none is returned. The node logs an error, and the library signs them.

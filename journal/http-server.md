# The HTTP server

[A later design](connections.md) changes part of this.

**Problem.** At 4,000 connections, `net/http` outside the handler took 19% of all CPU, and system calls were only 8 points of
that. For each request it also starts a goroutine that watches for a disconnect, and it writes a hash tile in two parts.

| Option | Result |
|---|---|
| Rewrite the handlers for fasthttp | Not built: fasthttp has no HTTP/2, so each handler would exist twice |
| `fasthttpadaptor` | Not built: the handlers need read deadlines, `sendfile`, and response bodies that are not copied |
| **fasthttp for HTTP/1 behind an `http.ResponseWriter`; `net/http` for HTTP/2** | Kept, in `f2b0cda` |

## Measurements

Three nodes on 4 cores; [speed](speed.md) describes paired runs. The last four rows are from a 32-core machine, and
its runs of competing traffic include the [narrow tables](signature-verification.md#the-first-seconds).

| | `net/http` | fasthttp |
|---|---|---|
| µs per receipt, RSA-2048, paired | 364, 335, 303 | 341, 308, 278 |
| The same, P-256 | 321, 288, 326 | 315, 273, 312 |
| RSA-2048, alternating | 321, 285, 318 | 300, 332, 274 |
| P-256, alternating | 307, 272, 316 | 262, 284, 292 |
| µs per receipt at 3,000/s over TLS, alternating | 905, 761, 911 | 835, 859, 672 |
| Bulk reads, thousand entries per CPU-second, paired | 1,190, 1,435, 1,422 | 1,358, 1,639, 1,652 |
| Competing traffic: precertificate p99, ms | 90, 94, 182 | 92, 67, 78 |
| Competing traffic: refusals | 10,344, 9,623, 13,288 | 2,214, 225, 566 |
| 3 times capacity: share of the capacity left | 47%, 67%, 79% | 110%, 88%, 90% |
| 3 times capacity: precertificates served | 21%, 82%, 98% | 99%, 100%, 100% |

Other tenants disturbed the overload runs: the virtual cores waited for 554, 194 and 51 s with `net/http`, and for 207, 145 and 100 s
with fasthttp.

We expected 10% on receipts and 30% on reads, and got 6% and 14%. The first four rows precede most of the code in the next
section, so the final gain on receipts may be smaller. In one P-256 profile each, HTTP outside the handler took 60 µs a receipt with
`net/http`, 43 before that code and 50 with it, of which about 23 are the kernel's.

## What it cost

`net/http` does these things, and fasthttp does not. Each now has code and a test in `internal/public`.

| fasthttp by itself | Now |
|---|---|
| Never notices a disconnect during a request | A request that lasts 400 ms polls its socket |
| Stops serving at `EMFILE`, and a panic ends the process | The listener retries; the adapter recovers |
| Reads the body before the handler can reserve memory or refuse it | It reads one byte, and none of an oversized body |
| Copies a response, so each stalled client would hold its own `get-roots` body | Tiles and strings are streamed from shared memory |
| Keeps header buffers: 169 KB for an idle connection after one 16 KiB header | They are dropped after each request |
| Writes `100 Continue` under the previous response's expired deadline | The deadline is renewed at the first byte |
| Closes at once after 413 or 431, and silently for plain HTTP on a TLS port | It drains first; it answers 400 |

Two differences remain. A connection that has sent a request holds a 16 KiB buffer instead of 8 KiB, and one that never sends
a byte is closed without a 408.

## Measured again on five nodes

The reference workload (8 shards, 3,000/s, 40 tailing monitors), before the commit path was rebuilt. Two alternating rounds at a load average of 56
to 131, so the totals are noisy.

| | `net/http` | fasthttp |
|---|---|---|
| Cores of all nodes | 4.83, 4.45 | 4.50, 4.16 |
| Wakeups per second | 24,360, 21,910 | 22,643, 19,659 |
| Cores in the HTTP library's own goroutines, outside the router | 0.34, 0.28 | 0.30, 0.25 |

fasthttp stays. The totals agree with the earlier 6%, although the profile attributes only 0.04 cores to the library itself.

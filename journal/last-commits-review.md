# A review of the last commits before the fourth release

A reader who had written none of them reviewed the commits after 9ee9f25. It found no fork, lost receipt or wrong answer.

## Findings

**The higher limit of HTTP/2 streams raised the memory that one client can hold.** The pool counted streams, and not their headers. A client sent 20 times 1,000 `POST` requests with a
flow-control window of 0, so that no refusal could be sent. The table has the peak of heap and stacks after a collection, in one run each:

| Path | 8,000 streams, about the former limit | Limit of 18,432 | With the header counted |
|---|---|---|---|
| Ordinary | | 299 MiB | 292 MiB |
| With a query of 15,000 bytes | | 581 MiB | 326 MiB |
| 30,000 bytes, with an escape, so that it is also held decoded | 599 MiB | 1,376 MiB | 467 MiB |

A stream now counts twice its header's length towards the 448 MiB of its pool. Headers of up to 4 KiB still get all 18,432 streams.
A separate limit for streams that wait for their client was rejected: at the end of a takeover, all of a balancer's streams do so for a moment.

**The changelog did not say that the new HAProxy configuration needs upgraded nodes.** With `public_tls`, an earlier node answers the check without TLS with 400, and gets no submissions while another passes.

**`TestStatusPageShowsFailover` killed the node that had been the sequencer before Chromium started.** A handover in between made it fail, which an inserted `shard move` reproduces.
It now moves the shards back before the kill, and accepts a different successor for each shard.

## Suspicions that were wrong

- **`observe layer4` also applies to the unchecked servers, which no check would bring back.** HAProxy observes only servers with a check. After 28 failed requests, such a server was used again.
- **A pooled page buffer is the replica's own memory, or is sent after its return.** Entries are always appended to the caller's buffer, and a response is encoded before `Queue` returns.
- **A crash after the deletion of an unreadable marker makes a copy an original.** Logs without a marker count as a copy.
- **The RSA-PSS check ignores the leading bits or the padding.** It encodes the message again from the recovered salt, and compares every byte.
- **The search that a renewal inherits may be outdated.** The claim then fails and the search is repeated, and the boot IDs precede it, as T1 requires.

## What remains

- A health check without TLS passes on a node whose certificate has the wrong name or issuer. HAProxy then finds that node only through failed connections, and uses the one retry for it. This was not measured.
- The streams' 448 MiB are not in the sum of `TestBudgetsOfThePublicPortFitOneGiB`, and were not before. They overlap with the budget of submissions.
- `net/http` queues up to four times 1,024 reset requests on a connection whose handlers are all still running. No pool counts those. This was not measured.

# Striped appends

**Status: built, measured and removed.** The code is in ad8e697, the parent of its removal. It doubles the rate behind a slow link, but was slower on [the target's machines](write-path-on-machines.md#with-members-that-exchange-fragments).

## Problem

On [twenty machines](write-path-on-machines.md), the sequencer received each entry once and sent it three times: 2.1 Gbit/s at 90,000/s. An append took 136 ms, of which the fsync was 4,
and the swap and the publication waited behind those bytes. Single machines there lost up to 67% of their time, so a design that depends on one particular member would move the delay instead of removing it.

## Options

Copies of each entry, for a sequencer outside the write set, with three members (five in parentheses). Only the first and the last row were built; the rest is arithmetic.

| Design | The sequencer sends | The busiest member receives, sends | All nodes send | Hops to a majority | One slow or dead member |
|---|---|---|---|---|---|
| Direct | 3 (5) | 1, 0 | 3 (5) | 1 | No delay |
| Direct to a majority, which supplies the rest | 2 (3) | 1, 1 | 3 (5) | 1 | A timeout, or a second hop |
| Chain | 1 | 1, 1 | 3 (5) | 2 (3) | Sets the pace until a timeout, unless it is last |
| Tree with one inner member | 1 | 1, 2 (4) | 3 (5) | 2 | The same if it is the inner one, whose link is the next limit |
| One part for each member, without parity | 1 | 1, 0.67 (0.8) | 3 (5) | 2 | **Any** member sets the pace |
| One copy per site, for sites of 2, 2 and 1 with the sequencer in the first | 3 instead of 4; between sites, 2 instead of 3 | 1, 1 | 4 | 1 | A timeout |
| **An erasure code that any majority decodes** | 1.5 (1.67) | 1.5, 1 (1.67, 1.33) | 4.5 (8.3) | 2 | No delay |

The goal was one copy, which a chain achieves. Its flaw is the timeout. The sequencer cannot tell a slow first member from its own full link, since both delay the same acknowledgement. If it then sends directly, it triples the load of that link
just when it is the limit. The code needs no such decision: commits need a majority anyway, and the fragments of that majority suffice. It pays with half a copy at the sequencer, and with half as many bytes again in the cluster.

A copy per site saves a quarter of the worst day's 570 Mbit/s, which is no limit, and puts a further connection into each failover. It was not built.

## Design

- The fragment travels inside the append, on the write link. A member forwards it before it verifies or writes anything, so its disk delays no other member.
- The append has the SHA-256 hash of the blocks. The head's root does not cover precertificates and chains, and its CRC is no protection against a storage node. With the hash, a forwarded fragment can only make an append fail.
- The replica is unchanged. `stripe.Receiver` restores each append and keeps a sequencer's rounds in order. Polls, a round of fences and another sequencer's rounds do not wait for it.
- The code has as many data fragments as a majority has members, less one for each working member that receives whole batches: the sequencer's own, a distant one, or one of an earlier release. Below two, nothing is striped.
  Three nodes, and the worst day's three sites, therefore behave as before. A member that is unreachable or catching up is left out, so the other two receive one half each.
- A batch is striped from 256 KiB on. The 384 KiB that this saves take 3 ms at 1 Gbit/s, and the added hop at most 2.5 ms. A slow link makes rounds larger, so it reaches that size at a lower rate.
- The wait for fragments counts as [queue delay](queue-delay.md). It is the backlog of the second fastest path, plus that hop.

## Measurements

`commitbench` with four nodes, which share four cores with the generator. The sequencer was moved to the node outside the write set. An HTB class in a network namespace counted and limited all that its sockets sent.
Runs of 8 s alternated with the parent commit. They did not verify receipts, steal was not recorded, and other work ran on the machine's other cores.

| | Direct | Striped |
|---|---|---|
| Bytes from the sequencer per entry, at 50,000/s | 1,387; 1,273; 1,276 | 675; 668; 670 |
| Entries/s with the sequencer limited to 400 Mbit/s | 39,354; 39,110; 36,746 | 74,319; 72,475 |
| The same runs' p99, ms | 484; 484; 570 | 316; 345 |
| Entries/s without a limit, where the shared cores are full | 125,398; 144,808; 128,407 | 127,751; 126,042; 127,398 |
| CPU µs per entry on all nodes, at 50,000/s | 35.1; 34.3; 37.2 | 37.5; 35.2; 43.3 |
| p50 and p99 at 50,000/s, ms | 16.5, 78; 15.8, 33; 17.4, 57 | 17.1, 63; 16.3, 37; 19.8, 67 |
| p50 and p99 at 3,000/s, where nothing is striped | 12.8, 44; 12.9, 24; 12.3, 21 | 12.0, 20; 12.2, 21; 12.2, 21 |
| p99 at 40,000/s with a member paused for 3 s | 349; 68; 65 | 62; 45; 350 |
| That member's catch-up, s | 0.77; 1.27; 1.01 | 0.76; 0.77; 1.03 |

Three further runs under the limit are invalid: one direct (55,043/s) and two striped (75,022 and 126,484). The shard apparently left the limited node during or before the measurement; the cause was not examined.
In both slow runs with a pause, the mean swap took four to six times as long as in the others.

In the simulation, each host sends 10 MB/s in one queue. At 5 MB/s of entries for 1 s, the longest latency is 39 ms, against 864 ms without stripes. At 1.4 MB/s:

| Fault | Copies sent | Longest latency, ms |
|---|---|---|
| None | 1.59 | 18 |
| One member crashes | 1.17 | 21 |
| It pauses for 1 s; its fsyncs take 400 ms; it sends at a twentieth of the rate | 1.58; 1.56; 1.59 | 89; 43; 21 |
| It reaches no other member | 2.15 | 64 |
| No member reaches another | 3.37 | 376 |
| Every member alters its fragments | 3.18 | 28 |

The pause's 89 ms are probably the resumed member's backlog, in the sequencer's one queue.

## A wrong guess

At first, a refusal that delayed no commit started no backoff, so that one slow member could not return everyone to three copies. But the repeated append then ended with new fragments, and was refused as a whole,
again and again, each time longer: 2.45 copies and 168 ms. Now every refusal starts the backoff, and a member that was in the minority is left out of the code meanwhile.

## Limits

- The sequencer sends 1.5 copies, not one, and the synchronous mirror's copy is unchanged. If the members' links or the cluster's processors are the limit, stripes cost more than they save.
- The rule is per batch, so many shards at moderate rates are not striped.
- While a member is left out, the fragments of both others are needed. If one of them fails just as the third returns, a commit waits up to 300 ms.
- If a majority receives no fragments, each end of the backoff costs another 300 ms, eventually once a minute.

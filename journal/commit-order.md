# Commit order, and a protocol without I/O

## Problem

A receipt promises that every later checkpoint holds the entry. Two sequencers can be alive at once, the lock can be
rolled back, and any message can arrive late. The order of "store, commit, sign, publish, answer" decides which of
those can fork the log.

## Options

| Order | What breaks it |
|---|---|
| Sign, then store the signed checkpoint in the lock | A losing sequencer has signed a second tree. etcd writes failed transactions to its own log too, so the signature is on three disks. |
| Compare-and-swap (CAS), then replicate | The sequencer dies after the CAS: the lock names a tree whose bytes exist nowhere. |
| Replicate, CAS, answer, publish later | A client holds a receipt that the next checkpoint it reads does not cover. |
| **Replicate to a majority, CAS, sign, publish to a majority, answer** | Chosen. Three round trips and two fsyncs in series. |

The first three are kept as patches in `internal/simulation/mutations`, and each fails a test.

The write set is a complete Paxos acceptor set: the model in `model/` lets every CAS succeed and finds no fork. So the
CAS is not needed for safety within the fault model. It stays because it is an independent record of what was signed:
past f stale disks it is what turns a fork into a halt, and it serializes takeovers so that they rarely collide.

## How the code is organized

The protocol had to run both in production and under a seed.

- Goroutines with `testing/synctest` give a fake clock, but not a repeatable scheduler or `select`. Rejected.
- A pure step function, as in etcd's raft, is repeatable, but spreads a seven-step takeover over as many states.
- **Chosen:** callbacks on one goroutine, behind `machine.Environment`. The commit path is five calls in a row that run
  after every event. The takeover is an `iter.Pull` coroutine, so it reads top to bottom and is still deterministic.

A member is passive and synchronous: request in, fsync, response out. The sequencer relays catch-up data between members
instead of members pulling from each other. That doubles the network bytes of a catch-up, which is rare, and in return a
member has no timers or goroutines and the simulation runs its real WAL code on an in-memory file system.

One append is in flight per member. A slow member receives larger appends and never builds a queue. The cost is up to
one extra round trip of latency, which matters only between distant zones. Large appends were
[pipelined later](commit-throughput.md).

## Details that differ from the first design

- **A running CRC-32C in every head.** Leaf hashes cover neither the chain fingerprints nor the precertificate, so a
  flipped bit there would have passed "recompute the root" on all three members.
- **Duplicates found in keys loaded at takeover are only hints.** They come from a storage node, so the submit node
  proves inclusion before it signs. Keys that the sequencer assigned itself need no proof.
- **No handover for a wrong clock.** The timestamp is the local clock limited to one second around the time that a majority
  of the write set has reached. That handles a slow clock as well as a fast one, and needs no further mechanism.
- **No draining before a planned move.** The old sequencer just stops. Its unanswered submissions are retried and found
  as duplicates, which is the path that a crash needs anyway.

# Operator commands

## Problem

Every command that an operator runs is a way to fork or lose a log: creating a shard twice, removing the wrong node,
resuming from old disks. The commands also have to work when the cluster is at its worst, with the lock down.

## Where a procedure runs

| Option | For | Against |
|---|---|---|
| HTTP calls on the admin listener | `curl` works | A second authenticated listener; the node that runs a long drain may restart |
| In the command, over the peer port (chosen) | Reuses mutual TLS and every existing client; no job state, so interrupting and repeating is safe | The guards of `node drain` and `node remove` are in the client |

Client-side guards are acceptable because the membership table affects liveness only. What could fork a log (create,
recover, retire) is judged by the sequencer, and storage refuses to delete a configured log. A drain repeats its
preconditions at every poll, so two concurrent drains cannot both report success at the cost of a quorum.

The audit log is one interceptor with a list of read-only methods, not a line in each handler. Operators call five
services, etcd's included, and a method added later is logged unless someone lists it.

## Retirement takes two runs

A node's shard list is fixed for the life of its process, so storage can go only after a restart without the shard. But
only a sequencer that has the shard can write its lock record. Hence: tombstone, restart, delete. Either step alone
deletes nothing. Deleting automatically at start was rejected, because storage nodes cannot authenticate a lock record.
Each node also keeps a tombstone file, since an external lock can be wiped.

`freeze_at` is compared with the batch timestamp, not with a timer. That timestamp is bounded by the write set's median
clock, so a sequencer whose clock is a year ahead does not freeze the shard for good. The simulation checks this.

## Wrong guesses

- `recover --checkpoint` first compared sizes and timestamps, as a takeover does. A cluster that was rolled back
  entirely and has resumed passes that test once it regrows. It now recomputes the root at the checkpoint's size.
- `node remove` once refused with "last copy" while three other nodes listed the segment, on a shared, overloaded
  machine. The probable cause is that a holder that answers late counts as empty. The result must now persist for 3 s.
- `init` was to reuse the defaults of `dev`, which depend on the node count. Adding a fifth host would then have
  changed `write_set_size`, and deleting a node would have given another the lock role. No default depends on other nodes now.
- The YAML library decodes an invalid time as the zero time, so `freeze_at: 2027-13-01` meant "never".
- The atomic-write library keeps the mode of the file that it replaces, so a new key could inherit 0644.

## Measurements

`e2e/manual` runs the manual's code blocks with `ssh`, `sudo` and `systemctl` replaced by shell functions, at 40
submissions/s, and checks the recorded history. Two runs each on a shared 8-core machine with a load average of 35 to 80:

| Procedure | Longest write gap |
|---|---|
| Key restore, certificate rotation, CA replacement (nine restarts) | 62 ms, 165 ms |
| Move, add and retire shards (six restarts) | 68 ms, 342 ms |
| Wiped external lock, with diagnosis and `recover` | 1.8 s, 2.3 s |
| Cold start with a lost machine, with diagnosis and `recover` | 4.7 s, 4.7 s |

By hand, with 72,855 entries in one segment and a tail: a drain took 4.0 s at 200 submissions/s. Removing a killed node
took 8.3 s, spent waiting for the failure detector, and was refused in 3.3 s when it had the only copy.

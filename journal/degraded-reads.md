# Reads while writes are impossible

**Problem.** Committed tiles need no majority, yet monitors got none through HAProxy without one, none of the tail after a power cut with a
machine absent, and nothing from a node with a full disk.

## After a power cut

A member keeps the signed checkpoint only in memory, so after a restart it could not tell which part of its tail was committed.

| Proof | Result |
|---|---|
| Store each checkpoint in the WAL | Not built. It costs a write per commit, and without an fsync it misses the last receipts. |
| The committed size in the member's last head | Not built. It misses the last batch, and a storage node cannot verify the head's MAC. |
| **The head in the lock's record** | Kept. The swap is the commit point, and a recovering member already reads the record. |

The member serves a prefix only if its own root at that size equals the record's. The proof applies to tile reads alone, so it causes no
trimming or sealing. The cost is that a member now trusts the lock for what it shows, where it used to need a signature. Without a lock
majority, unsealed tiles stay unreadable.

Two waits also had to go, since a silent machine makes each last a second: a tile within the record's tree skips the majority read, and an
issuer needs that read only to prove absence.

## Through a load balancer

| Option | Result |
|---|---|
| `/health/read` passes without a majority | Rejected. One isolated node would get a third of the checkpoint requests, and fail them. |
| Unchecked backup servers | Rejected. Most nodes are dead or frozen in this state, and a frozen one costs 10 s. |
| **A second backend that checks `/health/tiles`, used while the first is empty** | Kept |

## With a full disk

| Option | Result |
|---|---|
| Open the data directory read-only after the restart | Not built. If all disks are full there is no lock, and so no proof of the tail. |
| **Postpone the restart** | Kept. The process stops its tasks and its peer port, so its peers see a crash. It still knows its checkpoint. |
| **A boot without a working disk runs the read role alone** | Kept, for a node that is restarted meanwhile. It reads from its peers. |

A full node does not serve its copies to other nodes. So if all holders of a segment are full, only they serve it, and only until they are restarted.

# Scale

## Sixty nodes on one machine

The goal for a node outside the lock and the write sets is under 2% of a core and 100 MB when idle, with nothing that
grows with the cluster. All figures are single runs of `tilelog dev` with `GOMAXPROCS=2`, on 8 cores whose load average
was 40 to 120. CPU, memory and sockets are medians over such nodes, and traffic is their mean over 15 s.

| Nodes | Shards | CPU, % of a core | Resident MiB | Sockets | Bytes/s | Of those, on its connections to lock nodes |
|---|---|---|---|---|---|---|
| 9 | 1 | 1.51 | 52 | 12 | 1,950 | 1,350 |
| 30 | 1 | 1.58 | 64 | 12 | 1,530 | 650 |
| 60 | 1 | 1.32 | 64 | 12 | 1,440 | 560 |
| 60 | 8 | 2.08 | 90 | 187 | 6,600 | 2,170 |

The last column is an upper bound on lock traffic, since those nodes also answer probes and reads. The last row misses
the CPU goal. It was taken 5 s after startup instead of 62 s, so its sockets include those that close after an idle minute.
After an import the median node had 103 MiB, and after a cold start 88 MiB.

The idle profile has no dominant item: scheduler wake-ups 30%, the directory marker 10%, polling the accepted roots 6%,
and listing standbys 5% per shard. An idle index replica used to query the whole write set and verify a checkpoint after
each empty long poll. The member now says whether it follows the log, which makes that unnecessary.

With 1.37 million imported entries at 200 submissions/s, two kills, a wipe and a drain lost no issuance second. A cold
start with two more wiped disks had every node ready after 12.5 s. Old certificates kept their indexes, and `fsck` found
no problem once the dead nodes were marked down.

### Startup was the limit

Three starts with 8 shards, and one with a single shard, did not finish in 90 s. The first guess, a stalled
disk, was wrong: the machine showed CPU pressure only. The causes, whose separate gains the noise hid:

- Before it has read the table, a node knows only the seeds and itself, so every node was a standby and polled the lock
  for most shards, while the lock was trying to admit its members. That was 17% of the profile on the callers alone.
  An unregistered node without the lock role is now no standby.
- Each query for a shard that is not created asked nine new random nodes, which connects every pair. The sample now lasts
  a minute, and index replicas poll such a shard every 5 s instead of every 0.5 s.
- `dev` allowed 5 s for reading every node's status in turn. The timeout now grows with the node count.

The next start took 38 s, with all nodes ready after 23 s. Still linear in the node count: while the lock is unavailable,
each pending lock call is retried after 1 ms, doubling to 100 ms, and a node has several such calls.

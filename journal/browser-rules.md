# Browsers' rules against the code

Read in January 2027: Chrome's log policy and schemas at 72e2856, and Apple's log program.

| Rule | Finding |
|---|---|
| Only RSA and ECDSA keys and signatures | [A root's signature was not checked](bug-root-with-post-quantum-signature.md). |
| `status` and `status_timestamp` are required | Both were omitted before a shard's creation, and on a node that knew no head. |
| `status_timestamp` is when the status was set | It was the time of the first or last entry. An empty shard's changed every day, and a freeze after an idle month was a month early. |
| A log that is shut down is `decommissioned` | A retired shard stayed `production`. |
| A monitor can read at 1.5 times the growth | Any `reads_per_second` passed. `config check` warns below 36, which is two requests for each 256 entries at 1.5 times 3,000 a second, and prints the growth that the limit permits. |
| A log accepts its whole range, and the Merge Delay Monitor Root | `config check` now warns of an early `freeze_at`, and of root files without that name. |
| Ranges of 3 to 12 months, contiguous, 3 years ahead | Already warned of. |
| Merge delay, duplicates, checkpoint age, the optional rejections, and all of Apple's rules for static-ct-api | No difference. Whether the roots include Apple's cannot be checked offline; `ccadb_url` ensures it. |

## Where the status time is kept

| Option | Result |
|---|---|
| Derive it from entries | Wrong, as above. It remains the estimate for heads of earlier releases. |
| A key in the lock, written by the command | `freeze_at` runs no command, and the lock may lose its other keys. |
| A field in the head (chosen) | 8 bytes in each head. It is replicated with the lifecycle, so a takeover that discards a freeze discards its time. |

A sequencer of an earlier release drops the field, so a shard that is created or frozen during an upgrade may keep the estimate.

## A shard without a status

The schema has no status for "not yet created". `inactive`, all endpoints offline, is the nearest, with the time 0 because all nodes must agree and no change has happened. A cluster that has lost every disk looks the same,
and the monitor must not stop checking it as it does a retired shard. The extension `tilelog_not_created` tells the two apart.
A node that knows nothing answers 503. Guessing `active` would be wrong for a frozen shard.

# A shard's URL could hide another shard's path

**Found by.** An independent tester, by reading.

**How it showed.** `init` accepted the origin `other.example/2027h1` for a shard named `2027h2`. Under that host name, `/2027h1/` then
leads to `2027h2`, although every host name should serve each shard at `/NAME/`.

**Cause.** Public URLs were compared with each other, but not with the shards' names.

**Fix.** `config check` and `init` refuse such a pair when it is new, unless it is confirmed.

**Rejected and failed attempts.** A check at a node's start would stop an existing log, whose origins and names cannot change.

**Cost and limits.** One URL cannot serve two shards, so for an existing or confirmed pair the public URL still takes precedence.

**Test.** `TestURLWithThePathOfAnotherShardNeedsConfirmation`.

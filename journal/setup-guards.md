# Guards in `init` and in the installation of bundles

A test of commit 420242d that used only the manual found mistakes that `config check` called valid. Each is now
reproduced by a test in `internal/setup`, `internal/roots` or `e2e/manual`. The options below were compared by reasoning; only the chosen ones were built.

## An incomplete restore destroyed log keys

With `ca/` restored but not `log-keys/`, `init` generated new keys for existing shards, and `install_bundles` extracted
them over the last online copies. The only evidence of an earlier key was `operator/`, which the backup does not contain.

There are now two independent guards:

- `init` generates no key for a shard with a file in any `log-keys/`, bundles included. If `ca/` exists without `operator/`, it
  needs `--confirm SHARD`. Testing only for an absent `log-keys/` would miss a backup that predates one shard.
  The cost is that an interrupted first run can need the flag too.
- With only `cluster.yaml` restored, `init` has no evidence at all, so `install_bundles` compares the host's keys first.

| Option for the installation | Outcome |
|---|---|
| `sha256sum --check --ignore-missing` on the host | Chosen. One more SSH call per node; fails before anything is written; independent of the host's release. It compares bytes, so the same key in another encoding is refused too. |
| `tar --skip-old-files` for the keys | Silent, and still installs a wrong cluster CA. |
| A `tilelog` command on the host | Absent on a host that runs, or was reverted to, an older release. |
| The log ID in the key's file name | Would protect the old shell function too, but the released retirement procedure deletes keys by name. |

An operator who keeps the old shell function has only the first guard.

## Harmful changes to a shard

A `freeze_at` with a wrong year froze a shard permanently, a deleted line took a shard offline, and a NotAfter range could change, all silently.

| Option | Outcome |
|---|---|
| Refuse every past `freeze_at` | A correct file would become invalid when the time passes. |
| Refuse `freeze_at` before `not_after_start`, or overlapping ranges | Shards fill before their range starts, and the replacement of a forked shard has the same range. |
| Take the existing shards from `log-keys/` | It cannot distinguish a retired shard, whose line may be deleted. |
| A new state file in the backup | A new permanent format, absent from existing backups and stale in new ones. |
| Compare with `operator/operator.yaml` | Chosen. Released versions already write it. Nodes check nothing new, so they start as before. |

One flag, `--confirm SHARD`, covers the legitimate cases: a shard that was never created, or the import of a frozen log.

Not detected: changes to existing shards in the first run after a restore, which has no `operator/`.

The first version left `retired: true` unguarded, and a retest took an active shard offline with it. `init` uses no
network, so it cannot read the tombstone. Accepting the field once the NotAfter range has ended would miss a mistake of
one line between two old shards, and would refuse the released procedure for a current one. Instead, `shard retire`
writes an empty file in its operator directory. A shard without that file needs `--confirm`, unless another shard covers its
range, as in the procedure after a fork.

## Mixed encodings in a roots file

The decoder chose one encoding from the first bytes, so an appended UTF-16 or DER root counted as text between blocks.
PEM is ASCII, so deleting NUL bytes reads any mixture of UTF-8 and UTF-16. DER is an error, recognized by the
OID prefix 1.2.840 that every RSA and ECDSA key contains and that is invalid UTF-8. Refusing all control characters
would also refuse harmless files, such as one that ends in Ctrl-Z.

As with any other unusable roots file, a running node keeps its roots and a starting node exits. The upgrade procedure
therefore runs `config check` with the new binary before the restart.

## Messages

Decoding errors of the YAML library have a position but no field path, and errors of custom decoders had neither.
The field now comes from the syntax tree, and custom decoders leave an invalid value for validation to report.

A `public_tls` that does not match `url` is a warning. The manual recommends terminating TLS at a load balancer, which
may verify the nodes under another name, so a refusal would break working deployments.

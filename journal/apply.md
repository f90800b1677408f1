# One command to change the configuration

An operator who followed the manual harmed a cluster in four ways. All had one cause: the procedures were lists of shell
lines that saw neither each other's failures nor the running cluster. The options below were compared by reasoning; only the chosen ones were built.

| Fault | Now | Test in `e2e/manual` or `config/setup` |
|---|---|---|
| A failed `init` was followed by a line that deleted keys | The installation deletes a key, after it has installed a configuration that lists that log ID as retired | `TestShardLifecycle`, `TestRetiredShardKeepsItsOrigin` |
| A corrected origin made nodes exit | A WAL without a head has no identity; `apply` asks the lock whether the shard exists | `TestOriginChangesOnlyBeforeCreation` |
| A restored directory removed a newer root | Revisions, and a printed diff | `TestOutdatedDirectoryChangesNoHost` |
| `node add` waited for a `write_set_size` that no sequencer had | `apply` restarts the old nodes; `node add` fails if one differs | `TestClusterGrowsToFiveNodes` |

## Transport

| Option | Outcome |
|---|---|
| Nodes accept bundles over the peer port | Cannot install a new host or repair one that does not start. The service could rewrite its keys, and an operator's certificate could replace them. |
| Configuration in the lock | The lock is rebuilt at a cold start, and needs a configuration itself. |
| `ssh NODE sudo tilelog bundle ...` | Chosen. The manual already required this access. `setup-guards.md` rejected a command on the host because of older releases, which this release does not mix with. |

## Detecting an outdated directory

| Option | Outcome |
|---|---|
| A timestamp | A restored directory writes a newer one. |
| A counter | A restored directory overtakes the hosts after a few edits. The test does exactly that. |
| A digest of the content | Cannot tell an intended change from a reverted one. |
| A history of counters with digests | Chosen. A host's revision must be in the directory's history. The host repeats the comparison under its lock. |

Two operators who apply at once from different directories conflict at the first common host; there is no cluster-wide lock.

## Restarts

Deriving restarts from the diff would forget them if a run ended between the installation and the restart. Each node
reports a digest of what it read at its start instead, so the next run sees what is left.

Installing everywhere and then restarting, as the shell functions did, leaves every host with a bundle that may not start.
The host's check cannot exclude that, because only the service has the age identity. `apply` therefore completes one node before it changes the next.

## Not tested

The tests replace `ssh` and `systemctl` by a script, so neither real program has run with `apply`.

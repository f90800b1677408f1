# `apply` waited forever when an import was abandoned

**Found by** an independent tester of the operator's tools, who deleted a shard from the cluster file, or set `retired: true`, after `import copy`.
The first restarted node stayed `recovering`, and `apply` waited for it before it restarted the others. No message named `--allow-outage`, which completes the change.

**Cause.** The import's reservation in the lock has a write set. A member that lacks the shard does not serve while another node lists it, because it may have been restored with an old configuration.

**Considered.** Letting a node ignore the write set of a reservation would avoid the outage, but a rolled-back lock can show a reservation for a shard that has since been created.

**Fix.** `apply` refuses the change before it touches a host, and names both remedies: keeping the shard in the file, or `--allow-outage`. In the tester's two cases it refused
within 0.4 s, and the run with `--allow-outage` exited 0.

**Cost.** Removing such a shard still restarts all nodes together.

**Listing it again.** An independent tester of the fix listed the shard again, and `apply` waited in the same way. Its restart of all nodes had emptied the lock, so the record cannot tell that shard
from a new one. A node now describes the shards that it stores without a configuration, and `apply` refuses their return like that of a retired shard. The test ends with that refusal.

**Elsewhere.** That tester showed the same wait for `retired: true` with `--confirm` on a shard that has stopped without a fork. It gets the same refusal (`TestRetirementOfAStoppedShardRequiresAllowOutage`).

**Test.** `TestAbandonedImportRequiresAllowOutage` got no refusal without the check.

# `submit` did not retry the metadata

Found by an independent tester of the clients and connectors.

**Symptom.** One 503 for the operator list or `log.v3.json` failed the command.

**Cause.** The catalog was read once.

**Fix.** `FindLog` reads it again while a transient failure may hide the shard.

**Related code, cost and limits.** `get-entry` retries for 30 s, so it now takes that long to fail on an unreachable URL. With several URLs, an incomplete catalog is read from the next node.

**Test.** `TestFindLogRetriesOnlyTransientFailures`, `TestIncompleteCatalogIsReadFromNextNode`.

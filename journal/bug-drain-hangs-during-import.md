# `node drain` never ended between `import copy` and the cutover, after a restart

- **Found by** an independent tester of the operator's tools. The drain reported `13 index partitions remain on the node` until its timeout.
- **Cause.** The size up to which an uncreated shard is indexed came only from the importer, and was kept in memory. After a restart it was zero,
  so a node built no new partition, although its other partitions made the new one count as behind.
- **Fix.** Without a size from the importer, a replica of an uncreated shard builds up to the size by which it judges its partitions.
- **Elsewhere.** A created shard reads the size from its write set at every start.
- **Cost.** After a restart, a partly imported shard is polled every 0.5 s, as before the restart, instead of every 5 s.
- **Test.** `TestDrainEndsAfterARestartDuringAnImport`.

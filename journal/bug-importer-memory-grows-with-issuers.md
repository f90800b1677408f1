# The importer's memory grew with the number of issuers

**Found by** the developers, by reading.

**Cause.** The import's state kept each issuer's fingerprint in memory, which took 79 bytes at 262,144 issuers. A cutover also kept each issuer's position in its temporary file.

**Fix.** Both are in unlinked temporary bbolt databases, and are read in pages. etcd already depends on that library.

**Rejected.** A bounded cache would write fingerprints to the lock again after each eviction.

**Cost.** One write transaction without an fsync for each issuer that a cutover copies; not measured. The files' mapped pages count as resident while they are in the page cache.

**Test.** `TestImporterMemoryDoesNotGrowWithIssuers`.

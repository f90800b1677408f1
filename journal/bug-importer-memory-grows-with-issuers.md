# Open: the importer's memory grows with the number of issuers

**Found by** the developers, by reading.

**Cause.** The import's state keeps each issuer's fingerprint in memory, which takes 79 bytes at 262,144 issuers. A cutover also keeps each issuer's position in its temporary file; that was not measured.

**Not attempted.** Both sets would need an index on disk. A million issuers take about 80 MB for the first, in the operator's command and not in a node.

**Test.** `TestImporterMemoryDoesNotGrowWithIssuers` is an expected failure.

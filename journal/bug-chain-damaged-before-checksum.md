# Partly open: a chain that is damaged before its checksum is served

**Found by** the developers, by reading. It has not been observed.

**Cause.** No leaf hash covers an entry's chain or precertificate. All copies of a segment derive from one build, so a memory error in that build reached every copy, and the WALs were then trimmed.

**Fix, for sealing.** After the builder has compressed a page, it compares the page with a second read from the WAL. A difference fails the build, which is repeated.

**Cost.** The builder reads the segment's entries twice; not measured.

**Still open.** Every first checksum is computed from memory, so damage on the submit node or the sequencer remains undetected in a precertificate. A member refuses a damaged fingerprint, because it lacks that issuer. A copy that is already stored with such damage is served.
A vote among the copies was rejected: in practice they are copies of the same file, and two independent builds may differ in their compressed bytes.

**Test.** `TestChainThatIsDamagedDuringSealingIsNotStored`. `TestChainThatWasDamagedBeforeItsChecksumIsNotServed` is an expected failure.

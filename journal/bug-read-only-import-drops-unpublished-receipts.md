# A read-only import dropped a stopped TesseraCT's unpublished entries

**Found by** an independent tester of the operator's tools, who stopped TesseraCT with `-enable_publication_awaiter=false` just after a receipt, and imported its directory with
`--read-only` alone. The shard was pinned at size 1, although index 1 had a receipt. A pinned shard cannot be extended.

**Cause.** The observation fence takes the checkpoint as final. TesseraCT commits in `.state/treeState`, and publishes nothing at its exit.

**Fix.** If the source is a directory with that file, the cutover refuses a final tree that is smaller, and names `--tesseract-directory`, which imports every entry.
It also refuses if the file is damaged or unreadable.

**Elsewhere.** `--source-key` is the only other user of the observation fence, and would have assigned those indexes again. It gets the same check, before it renames the key.
Sunlight has no such gap: by its source code, it returns receipts only after it has uploaded the checkpoint. `--dry-run` does not check, since a running source usually has unpublished entries.

**Open.** A URL or a bucket shows only published entries. `TestObservationThroughURLDetectsUnpublishedReceipts` is an expected failure.

**Tests.** `TestCheckpointIsNotFinalBesideALargerTreeState` got no error without the comparison. `TestReadOnlyImportKeepsUnpublishedEntriesOfTesseraCT` checks the refusal,
and that the command that it names keeps every entry.

**Review.** Both directory checks resolved a URL as a relative path, which fails in a working directory that the user cannot search. They now skip URLs; `TestURLIsNotResolvedInTheWorkingDirectory` failed before.

# The mirror lacked `log.v3.json`

- **Found by:** A script written from ct-archive, whose archiver takes the key and the origin from that file. After `shard retire`, the mirror is the only copy.
- **Fix:** The sequencer writes the file after an upload if the lifecycle or the settings have changed, and once in each scrub pass, which repairs a loss and precedes a retirement. Like the tiles, a failed write counts as lag.
  It waits while a freeze is uncommitted. The first version took the sequencer's latest head for a committed one, and would have [published a final tree that was not final](bug-wrong-final-tree-head.md).
- **Rejected:** Building the file every second to compare it, which reads an entry for a shard of an earlier release.
- **Limits:** A retired shard's copy stays `readonly`, which is true of the bucket. The archiver expects data tiles without gzip; it was read, not run.
- **Tests:** `TestMirrorHasTheMetadataOfTheNodes`, `TestMetadataIsMirroredAfterEachChangeOrFailure`.

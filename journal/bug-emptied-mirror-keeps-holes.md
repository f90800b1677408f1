# A gradually emptied mirror lacked tiles permanently

**Found by.** An independent tester of outside evidence.

**Symptom.** After a deletion in key order under a running cluster, the checkpoint was current, but 28 of 53 full tiles and issuers were absent, also after a restart. `status` reported a healthy cluster.

**Cause.** `checkpoint` is deleted first, which starts a refill. The deletion then removes tiles that were uploaded again, and the uploader took the checkpoint as proof of every tile below it.

**Fix.** The sequencer lists one directory of up to 1,000 tiles per second, and uploads what its last uploaded checkpoint needs. A pass follows each start. The interval
then doubles from 10 s to 6 hours, and begins again after a missing tile or a checkpoint that has regressed, because the deletion may still be running.

**Alternatives and other code.** One request per tile would need 8 million for a shard of 10^9 entries. The check of the issuers ran only once per process, and
now precedes each pass at the shortest and at the longest interval. An object with wrong content is still not found, and `status` does not show a pass's progress.

**Cost.** By calculation, 8,000 listings of up to two pages, and over 2 hours, per pass over 10^9 entries.

**Tests.** `TestGraduallyEmptiedBucketIsRefilled` was an expected failure, and now calls the repair. `TestMirrorIsScrubbedSoonAfterALoss` covers the intervals, and
`TestMirrorWithMissingTileIsRepaired` a real S3 service.

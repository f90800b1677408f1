# A gradually emptied mirror lacks tiles permanently (open)

- **Found by:** An independent tester of outside evidence.
- **Symptom:** After a deletion in key order under a running cluster, the checkpoint was current, but 28 of 53 full tiles and issuers were absent, also after a restart. `status` reported a healthy cluster.
- **Cause:** `checkpoint` is deleted first, which starts a refill. The deletion then removes tiles that were uploaded again, and the uploader takes the checkpoint as proof of every tile below it.
- **Fix:** None was attempted. The operator deletes `mirror/progress.json` and then `checkpoint`.
- **Test:** `TestGraduallyEmptiedBucketIsRefilled` is an expected failure, and checks that remedy.

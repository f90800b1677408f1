# A 403 for an absent staging bundle failed a cutover after its fence

Found by a review of the code, and confirmed by an independent tester of the operator tools.

**Symptom.** A cutover from a bucket without the permission to list it failed after the fence.

**Cause.** S3 then answers AccessDenied for an absent object, and the bundle was first read after the fence.

**Fix.** A source bucket treats AccessDenied as absence, as a URL does; every tile is verified against the root anyway. The bundle is also read before the fence.

**Related code, cost and limits.** The mirror still treats AccessDenied as an error, because absence is evidence there.

**Test.** `TestSourceBucketWithoutListPermissionReportsAbsence`, `TestSunlightIsNotFencedIfStagingIsUnreadable`.

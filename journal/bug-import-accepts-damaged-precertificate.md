# An import stored damaged precertificates

Found by an independent tester of migration.

**Symptom.** With one wrong byte in `pre_certificate`, the cutover succeeded and fenced the source. Only a later `fsck` noticed.

**Cause.** The importer verified leaf hashes, which do not cover that field.

**Fix.** Segments and the tail pass `staticlog.PrecertificateChecker`, which `fsck` also uses. It accepts every form of `ListTBSEncodings`; byte equality would have refused intact TesseraCT logs.

**Related code, cost and limits.** Each precertificate is parsed once more; the cost was not measured. Damage within the signature is still not detected, and segments that an earlier release copied are not read again.

**Test.** `TestImportRefusesDamagedPrecertificate`.

# Some imported precertificates got a second index

**Found by.** An independent tester of migration, with a real TesseraCT log.

**How it showed.** Precertificates with an explicit `critical=FALSE`, an early GeneralizedTime or only the poison extension were logged
again, and `fsck` failed the intact log.

**Cause.** Other logs re-encode the TBSCertificate when they remove the poison. tilelog keeps its bytes, so the keys differed.

**Fix.** Before a new precertificate is forwarded, the node looks up its other encodings, of which a canonical one has none. `fsck` compares
with the same list.

**Rejected and failed attempts.** Changing `RemovePoison` or the key would invalidate existing indexes and receipts.

**Cost and limits.** Each new precertificate is re-encoded once: 122 µs and 482 allocations in one benchmark run at a load average of about
35 on 8 cores.

**Test.** `TestImportedPrecertificateKeepsItsIndex`, `TestCheckLogComparesPrecertificateEncodings`.

**Later.** That cost was a fifth of a receipt. A [test for canonical DER](request-pipeline.md#other-encodings) now avoids it.

# A node with a disk fault stopped following its public certificate

**Found by** an independent tester. With its volume unmounted, a node passed `/health/read` and presented the self-signed ACME placeholder. With a full disk, it ignored replaced certificate files.

**Cause.** A node that serves only reads runs none of its tasks, including the one for TLS. The ACME task also slept 1 s before its first copy.

**Fix.** Both read-only modes follow the certificate: they read the files again, or copy it from the other nodes. They order none, because no peer could fetch the challenge,
and write none, because the directory may be a bare mount point or in the middle of a restore. The first copy no longer waits.

**Elsewhere.** The roots are not followed either, so such a node answers `get-roots` with 503 instead of an outdated list. That is unchanged.

**Limit.** A node without a stored certificate presents the placeholder until its first copy has arrived.

**Tests.** `TestNodeWithAFullDiskReloadsItsPublicCertificate` and `TestFollowerCopiesTheCertificateWithoutWritingIt`.

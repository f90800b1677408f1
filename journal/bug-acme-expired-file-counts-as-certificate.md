# A return to ACME installed an expired certificate on every node

**Found by** an independent tester of the clients, who changed a cluster from ACME to certificate files, and back after the ACME certificate had expired, while the CA was unreachable.
`apply` restarted all three nodes and exited 0, and no node had a trusted certificate.

**Cause.** A node with a stored ACME certificate is `serving` whatever its validity, and the file stayed in place while the node used other certificates.

**Considered.** Ignoring an expired file would keep a cluster whose only certificate has expired from serving after a restart. Deleting the file would make each
return to ACME need an order, and CAs limit orders.

**Fix.** A node that starts without ACME renames `acme-v1.pem` to `acme-v1.pem.unused`. It takes that file back only if it matches the settings and is not due for renewal,
which is exactly when it saves an order. Otherwise the node has no certificate, so `apply` waits at the first node. This also covers a staging CA's certificate, and a period without `public_tls`.

**Cost.** After a return to ACME in the last third of the certificate's validity, the first node presents its placeholder until an order succeeds.
A node must have started once with this release and without ACME for its file to be renamed.

**Tests.** Without the rename, `TestUnusedCertificateReturnsOnlyIfItSavesAnOrder` served the expired certificate, and `TestStartWithoutACMEMarksItsFileUnused` found the file in place.

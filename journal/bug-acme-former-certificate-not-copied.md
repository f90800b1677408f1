# An emptied node served its placeholder while an order for new ACME settings failed

**Found by** an independent tester of the clients, who added a domain that did not resolve yet, and then emptied a node. A third of the handshakes failed verification, although the other nodes had a valid certificate.

**Cause.** Nodes neither offered nor accepted a certificate from former settings, so that it could not be taken for the result of a new order.

**Fix.** A node offers it with its original directory URL. A node that has no certificate serves the copy, does not store it, and still orders. The previous release ignores such an offer.

**Test.** `TestEmptyNodeCopiesTheCertificateOfFormerSettings` kept the placeholder before, for a new domain and for a new directory.

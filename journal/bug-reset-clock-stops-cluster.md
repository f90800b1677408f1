# Partly open: one clock that was reset in a power cut kept the log down

**Found by** an independent tester of the core.

**How it showed.** One of three nodes started with the date 2000-01-01. No receipt followed until its clock was corrected, and `tilelog status` called the node `down`.

**Cause.** It found its peers' certificates not yet valid, and a cold start needs every member.

**Fix.** A clock that precedes the node's own certificate is wrong. The node then verifies its peers at the middle of that certificate's validity.

**Alternatives.** The start of the validity would refuse every peer whose certificate was issued later.

**Still open.** A clock after the end of the certificates looks like their real expiry, and ignoring it would make certificates valid for ever.
Another independent tester of the core set a clock over 2 years slow, between the start of the node's certificate and that of its peers' later ones, which also blocked the cold start
(`TestNodeWithASlowClockAuthenticatesAPeerWithALaterCertificate`, an expected failure). Taking the start plus the 2 years of backdating as a lower bound was rejected: the same code loads the certificates
of an external lock, which are not backdated, so that time can be past their end.
By reading, the node's embedded etcd and its client of the mirror still use the wrong clock, so the other nodes must provide both, and the node does not become `ready`.

**Tests.** `TestNodeWithAResetClockAuthenticatesItsPeers` failed before, and `TestExpiredCertificatesAreRefused` covers the expiry.
`TestNodeWithAClockPastTheCertificatesAuthenticatesItsPeers` is the expected failure. `TestMemberWithAResetClockAuthenticatesTheRaftPortOfItsPeer` is that of the embedded etcd, whose TLS settings have no field for a clock.

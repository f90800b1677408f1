# A truncated chain or an expired certificate replaced the working one

**Found by.** An independent tester of the connectors.

**How it showed.** Within 4 s every node presented the bad file, and every handshake failed.

**Cause.** `tls.X509KeyPair` skips a damaged PEM block and checks no validity period.

**Fix.** A file with more BEGIN or END markers than decodable blocks is an error. A certificate outside its validity period never replaces
one within it; it still permits a start.

**Elsewhere.** The cluster's CA, certificate and key files get the same PEM check. ACME key pairs are written and sent whole by nodes, and
are unchanged.

**Cost and limits.** A node no longer starts with a damaged block in those files. A chain that is cut between two blocks, or within the
first five characters of one, is not detected.

**Test.** `TestTruncatedPEMBlockIsAnError`, `TestExpiredCertificateDoesNotReplaceAValidOne`.

# A damaged intermediate replaced the working public certificate

**Found by** an independent tester of the clients. An intermediate that lacked one line of base64 passed `config check`, and within 3 s no verifying client could connect to any node.

**Cause.** [The earlier fix](bug-invalid-tls-files-applied.md) checked only the PEM framing, and `tls.X509KeyPair` parses only the leaf. It also skips a block labeled `TRUSTED CERTIFICATE`.

**Fix.** A reload and `config check` parse every certificate, and refuse other certificate labels. A starting node has no other chain, and still uses the file. A chain from ACME is not edited by hand.

**Test.** `TestDamagedIntermediateDoesNotReplaceAWorkingChain` got no error before.

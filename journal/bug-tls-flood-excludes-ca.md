# Open: a flood of TLS connections delays a CA

**Found by** `stress combined`, which [lost 0.02 to 0.07 s of issuance](handshake-admission.md).

**Cause.** With `public_tls`, all addresses share an accept queue of 512, and the kernel drops further SYNs. Pacing that queue replaced the handshake slots,
so handshakes are no longer limited to a quarter of the processors, as the manual of f1036ee promised.

**A fix needs** a share of new connections for each address, and a limit that covers only the CPU work of a handshake. The former slots recovered slowly from a stall,
and a handshake that waited for an ACME certificate held one. Neither change was tried.

**Tests.** Both are expected failures. In `TestConnectionFloodLeavesAcceptQueueToOtherAddresses`, one address has 500 queued connections, and 13 of another's 200 pass.
`TestHandshakesUseAQuarterOfTheProcessors` counts the handshakes that sign at once; it does not measure CPU time.

# A flood of TLS connections delayed a CA (fixed)

**Found by** `stress combined`, which [lost 0.02 to 0.07 s of issuance](handshake-admission.md).

**Cause.** With `public_tls`, all addresses share an accept queue of 512, and the kernel drops further SYNs. Pacing that queue had also replaced the handshake slots,
so handshakes were no longer limited to a quarter of the processors, as the manual of f1036ee promised.

**Fix.** The slots are back beside the pacing, and serve the clients in turn. A tester found that the first version took a TCP proxy for one client; it now follows the PROXY protocol header. A handshake that fetches an ACME challenge releases its slot first.
Once the accept queue has been half full in each of 3 seconds, [the throttle](connection-throttle.md) drops the SYNs of the addresses that keep it long.

**Result.** One address opened 3,000 connections a second for 20 s, to a node that shared one core of a busy machine. Of another address's 100 new connections, 97, 99 and 98 took over 900 ms before.
Now 18 and 21 did, nearly all in the first 4 s.

In three alternating pairs, `stress combined --rate 300` lost 0.04 to 0.17 s of issuance before, and nothing in two runs now. **In the third, a node exited.** Its log was not kept.
The likely cause is that scenario's cap of 1 GiB, at which [nodes have exited before](handshake-admission.md#pacing-delays-a-ca-behind-a-flood-of-connections); whether the slots make that more likely is unknown.

**Failed attempts.**

- Slots instead of the pacing, newest first or by peer. After a pause of 15 s at 700/s on one core, neither recovered in 32 s. The pacing took 7 s, with and without slots.
- Throttling only while the queue is half full. It then stayed there, and 71 and 91 connections were late.

**Tests.** `TestHandshakesUseAQuarterOfTheProcessors` was an expected failure; it counts the handshakes that sign at once. `TestHandshakeThatWaitsForAnACMEChallengeHoldsNoSlot` and
`TestOnlyTheAddressThatKeepsTheAcceptQueueLongIsThrottled` are new, as is `TestClientsOfOneTCPProxyGetHandshakesInTurn`.

**Open.** For the first 3 to 4 s, a flood looks like a CA's burst after a failover, and fills the queue. `TestConnectionFloodLeavesAcceptQueueToOtherAddresses` is an expected failure.

**Later.** The node accepts at once, and [queues handshakes by address](connections.md). `TestConnectionFloodDelaysNoOtherAddress` replaces the expected failure.

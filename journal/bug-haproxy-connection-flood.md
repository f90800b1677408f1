# One address took all of HAProxy's handshakes (fixed; open for several addresses)

**Found by** an independent tester of [the limit on handshakes](bug-haproxy-handshakes-prolong-outage.md). Beside 3,000 empty connections a second, 55 of a CA's 100 submissions were late. No release had the limit.

**Cause.** `maxsslrate` is global, and counts every accepted connection.

**Fix.** An address may open 4,000 connections in 6 s. HAProxy closes further ones at once, and does not count them. The tester's case then had no late submission.

**Failed attempt.** With 2,000 in 3 s, the tester lost a third of one CA's batch of 3,000 new connections.

**Cost.** A flood has the whole rate for its first 4 s. A NAT or TCP balancer in front of HAProxy counts as one address.
After a stall, a CA that exceeds that rate gets closed connections instead of timeouts. In one pair of runs at 600/s, with HAProxy on the nodes' core, recovery took 8 s with the first limit and 20 s without.

**Test.** `TestHAProxyLimitsTheConnectionsOfEachAddress`.

**A limit for all addresses was undone.** Once all had opened 5,400 connections in 6 s, HAProxy closed those of each address that had opened 100. An independent tester then lost 40% of a CA's burst of 3,000
beside 40 monitors that each opened 15 a second, against none before. Its gain had not shown in a real flood on a busy machine. `TestHAProxyAcceptsABurstBesideOtherAddresses` fails with that rule.

**Open.** Two addresses can still take the whole rate. `maxsslrate` stays, because without it an ordinary stall did not end. `TestHAProxyServesAClientBesideAFloodFromSeveralAddresses` is an expected failure.

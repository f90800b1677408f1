# One address took all of HAProxy's handshakes (fixed; open for dozens of addresses)

**Found by** an independent tester of [the limit on handshakes](bug-haproxy-handshakes-prolong-outage.md). Beside 3,000 empty connections a second, 55 of a CA's 100 submissions were late. No release had the limit.

**Cause.** `maxsslrate` is global, and counts every accepted connection.

**Fix.** An address may open 4,000 connections in 6 s. HAProxy closes further ones at once, and does not count them. The tester's case then had no late submission.

**Failed attempt.** With 2,000 in 3 s, the tester lost a third of one CA's batch of 3,000 new connections.

**Cost.** A flood has the whole rate for its first 4 s. A NAT or TCP balancer in front of HAProxy counts as one address.
After a stall, a CA that exceeds that rate gets closed connections instead of timeouts. In one pair of runs at 600/s, with HAProxy on the nodes' core, recovery took 8 s with the first limit and 20 s without.

**Test.** `TestHAProxyLimitsTheConnectionsOfEachAddress`.

**Several addresses.** Two could still take the whole rate. Once all addresses have opened 5,400 connections in 6 s, HAProxy now closes those of each address that has opened 100.
The accept queue then drains, and other addresses are served. A CA that opens over 16 connections a second competes with the flood for the rest, and a CA with several addresses
gets closed connections above 900 a second. `TestHAProxyReservesHandshakesForAddressesWithFewConnections` failed before.

**Open.** Sixty addresses can still take the whole rate, and no rule by address can tell them from ordinary clients. `maxsslrate` stays, because without it an ordinary stall did not end.
`TestHAProxyServesAClientBesideAFloodFromSeveralAddresses` is an expected failure.

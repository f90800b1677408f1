# `apply` waited forever for an ACME certificate

**Found by** an independent tester of the clients, with a round-robin TCP balancer. After a change from files to `acme`, or of `acme.domain`, `apply` still waited for the first node after 110 s,
and a third of the clients got its self-signed certificate.

**Cause.** That node is not `serving` without a certificate, so the others keep their former settings. A node with files did not speak `acme-tls/1`, and one with another domain discarded the challenge.

**Fix.** Every node with `public_tls` answers the challenge of any other public node, whatever its own settings.

A second tester found that the order still waited 2 minutes for each node whose name sorts earlier, 246 s in all. Nodes with files or another domain no longer have a turn.
`TestOrderWaitsOnlyForNodesWithTheSameDomain` saw no order within a minute before.

**First installation.** `/health` fails until `shard create`, which follows `apply`, so a balancer with that check forwards no challenge. The manual had the wrong order for ACME, and now starts with a balancer that checks `/health/tiles`.

**Cost.** A handshake for `acme-tls/1` now causes calls to the other nodes with files too, one round at a time. The first node still presents its placeholder until its order completes.
The change needs nodes that already run this release.

**Test.** `TestNodeWithFormerSettingsAnswersAChallenge`. Before, a node with another domain found no challenge, and one with files lacked the protocol.

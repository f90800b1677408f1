# One ACME certificate for several nodes

## Problem

Nodes share a name, so the CA's challenge reaches any of them. CAs limit duplicate certificates, so nodes cannot each
order one. Nodes without a public listener must not get the key.

## Options

| Option | Result |
|---|---|
| Certificate and challenge in etcd | Not built. Every node can read etcd, and a cold start keeps only lock records. |
| `autocert`, with a cache that asks the other public nodes | Built. The first order worked through other nodes, and a wiped node had the certificate after 0.5 s. But a 33 s certificate from Pebble expired unrenewed on three nodes. |
| `x/crypto/acme` directly, nodes ordering in name order (chosen) | Pebble issued exactly two certificates for three nodes, one wipe and one renewal. |

`autocert` logs nothing, so the cause is inferred from its source. Each node renews at a random time within a window of
about 1 s at that validity. Challenge responses are stored by domain, so overlapping orders fail each other, and the next
attempt comes 30 to 60 minutes later. With a 90-day certificate an overlap is rare, but a silent failure is not acceptable,
and the path could not be tested. The version with `autocert` is the parent of "Let nodes renew the ACME certificate in turn".

The first node renews when a third of the validity remains, and each later node a twelfth of the validity after the
previous one. A node first asks the others for a newer certificate. No lock is involved; the worst case is a spare order.

A node without a certificate presents a self-signed one. Otherwise the balancer's health check would fail, and the
challenge would never arrive.

Each process registers its own account at its first order. External account binding and CAA `accounturi` are therefore
not supported; use certificate files with such a CA.

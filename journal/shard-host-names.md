# Shards with their own host names

39 of the 61 usable or qualified tiled logs in Chrome's list have an origin without a path. Nodes routed by the first path
element only, so such a log answered 404 after its irreversible fence.

| Option | Outcome |
|---|---|
| Rewrite rules in the load balancer | Impossible with TLS passthrough, and a second place to get wrong. |
| Route only by the advertised prefixes | Breaks requests to a node's address, and proxies that already rewrite. |
| Map advertised prefixes to `/NAME/`, which stays valid on every host | Chosen. A cluster with default origins has an empty table, and does no lookup. |

The client commands derived a shard's path from its origin, so the metadata now carries the name in an extension field.
ACME takes further names explicitly. Deriving them from the origins would fail every renewal while a name still points at the old log.
The first version answered each challenge with the first name; the test against Pebble found that.

## Proving the URLs before the fence

DNS still points at the old log, so a plain request would test the wrong server. Asking the nodes would miss a load
balancer that drops `Host` or lacks the certificate. The dry run therefore connects to the load balancer with each advertised
name, and requires this cluster's `log.v3.json`; the old log's has the same log ID, but not the extension field.

## The source's metadata

An import could store `tls_only` in the lock, but the cluster file would then disagree with the log. Instead, `import describe`
prints the entry, and the cutover refuses a difference. `reject_expired` is not in the metadata, so it is not compared.

# Chain validation and accepted roots

## Problem

A log must accept whatever an accepted CA has signed, and nothing else. `crypto/x509` refuses certificates that CAs
have really issued (negative serials, SHA-1, duplicate extensions), so its parser and `Verify` cannot decide. A wrong
rejection is a 400, which clients do not retry. Validation also runs on every request, hostile ones included.

## Cost

Microseconds per submission, three runs each of `BenchmarkRealChains`, signatures by the standard library. One thread
of a shared AMD EPYC, Go 1.26.8. The same chain is repeated, so the CPU caches are warm.

| | Let's Encrypt precertificate (RSA-2048 under RSA-4096) | Google certificate (P-256 under P-384) |
|---|---|---|
| Verify the whole chain | 668-692 | 1,168-1,176 |
| Issuer chain cached | 72-73 | 113-114 |
| First phase only (duplicates, refusals) | 8.2-8.5 | 6.0-6.2 |
| For comparison: `x509.ParseCertificate` of the leaf alone | 22-23 | 23-24 |

The cache gains a factor of 9 to 10 by itself, because the root's signature is the expensive one. Skipping the second
phase gains another 9 to 18. The first phase includes the cache lookup and encoding the entry, and makes 9 to 15
allocations; `crypto/x509` makes 85 to 89 for one certificate. What remains is the subject of
[signature-verification.md](signature-verification.md).

## Decisions

- **Two phases.** Verifying unknown issuers while parsing would give a complete entry at once, but anyone could then
  make an overloaded node verify. So the first phase gives an entry whose key and hash are final, and the second adds
  the chain. One exception: a precertificate sent alone, whose issuer name matches several root keys, has no
  `issuer_key_hash` until a signature picks one.
- **Cache key.** A seeded `maphash` of the submitted issuers, confirmed by comparing the bytes. Every verified suffix
  is cached, so a long valid chain with one bad link costs one verification when repeated. Entries belong to one root
  set; a root or blocklist update cannot be bypassed through the cache. LRU, 16 MiB.
- **Bounded work.** Signatures are verified from the root down, so a submitter's own key is never parsed or used. RSA
  issuers have at most 8,192 bits, and a subject has at most 16 distinct root keys.
- **Poison as the only extension.** Implementations disagree: certificate-transparency-go keeps an empty extension
  list, Sunlight removes the field. We keep it, so that the SCT verifies with that client. A real TLS certificate
  always has other extensions.
- **Expired leaves and leaves without serverAuth** are accepted by default. Refusing them saves storage, but it is a
  policy that root programs must be told about.
- **PEM.** `encoding/pem` skips a damaged block without an error, which would silently drop a root. One regular
  expression finds the blocks, and a stray marker is an error with its line number. Debian's 144 roots load in 30 ms.

## The same roots on every node

Nodes behind one load balancer must agree, or a chain gets a final 400 at random. The options were compared by their
failure cases, not timed; only the last was built.

| Option | Failure case |
|---|---|
| Each node reads its own files and CCADB | They differ until every file is edited; a new node lacks the roots that CCADB has since dropped |
| One value in the lock, last writer wins | A node restored with old files undoes a block; the value outgrows etcd's 1.5 MiB request limit |
| One record per node, under a lease | A crash removes a root |
| **One permanent record per node; accept the union of roots minus the union of blocked keys** | Removing a root takes an edit on every node, or a block on one; a node that has left must be withdrawn with `RemoveNode` |

Records are never deleted and the higher revision wins. Each node saves all of them and republishes what the lock
lacks, which repairs a wiped or rolled-back lock and replays alike. MACs derived from the log keys keep other nodes
from adding a root. An idle node reads one digest key per second and writes nothing; a watch would miss changes after
the lock's revision went back. A file is loaded once two polls see the same content.

Limits: a node without log keys that keeps overwriting the lock's keys can delay changes, blocks included, and can
replay old authentic records to a node with an empty disk. A node that starts with an empty disk against an empty lock
has only its own roots until another node's next poll. CCADB synchronization is off by default because an outside
server then extends the root set; it has been tested against a local server only. Google's Merge Delay Monitor Root is
not built in and belongs in a roots file.

## Wrong guesses

The first checkpoint test reported timestamps 1,000 times too small. The fault was in the reference library:
`RFC6962STHTimestamp` of transparency-dev/formats v0.1.1 takes milliseconds for microseconds. Its signature check is right.

# Review of assumptions

A reader who wrote none of the code compared what it assumes with the source of etcd v3.7.5, gRPC v1.85.0, minio-go
v7.4.1, x/crypto v0.60.0 and Pebble v2.1.7, with C2SP at 0364964, and with Chrome's log policy of November 2026. Timings
are from a shared 8-core machine with a load average of 20 to 80. No hosted S3 service, ACME CA, witness or CCADB server
was contacted.

The formats and the chain rules were right. The faults were where a library's default or error differs from what its name
suggests, or where the tests' clusters were too young or too small to show them.

## Faults

Each has a regression test. Those of 1 to 4 and 7 to 10 were run against the old code, and failed.

| | Assumption | Source | What happens | Fix |
|---|---|---|---|---|
| 1 | `NoSuchKey` means that the bucket lacks the object. | minio-go `httpRespToErrorResponse` | Any 404 without XML gets that code. A reverse proxy without a backend made the mirror "answer" that it is empty, so **a cold start could miss a rollback**. | Only an S3 error document shows absence. |
| 2 | A learner starts, or goes away. | etcd `embed.StartEtcd` | With its Raft port in use, a node was admitted again every 25 ms and excluded all other learners. One faulty node kept the lock down. | The delay between failed joins doubles to 3 s. |
| 3 | Other nodes can reach the founder. | etcd's bootstrap | A founder with an unreachable Raft port led a cluster of one indefinitely. | After 15 s it stops, and takes the last turn. |
| 4 | An external etcd is compacted. | etcd's defaults | Nothing compacted it, and no document asked for it. At an estimated 400 bytes a revision, 500 commits/s reach the 2 GiB quota in 3 hours, and 8 idle shards in 8 days. | The swap that creates a multiple of revision 1,000 compacts all but 10,000. |
| 5 | etcd's WAL is read quickly. | etcd `purgeFile`; measured | At 1,200 swaps/s it has 5 to 11 files, which take 0.5 to 2 s. Nodes read in turn, and again when joining. A node that needs over 3 s counted as absent at every attempt. | Reads are concurrent, and cached. With 6 files, a cold start of the lock took 3.9, 4.8 and 4.3 s before, and 1.3, 2.0 and 2.5 s after (not alternated). |
| 6 | The roots' records fit one gRPC message. | The 16 MiB limit; computed | Each submit node wrote 33 bytes per root. With 600 roots, about 800 nodes exceed the limit, and no further node becomes ready. All nodes also filled an empty lock at once. | A node writes no record while nine others equal it. Nodes other than seeds defer writes by up to 5 s at random. |
| 7 | Rotated certificates apply without a restart. | `crypto/tls` | The client of an external lock kept its first certificate until that expired. | `GetClientCertificate`. |
| 8 | A stored ACME certificate is from the configured CA. | | After a change from a staging directory, its untrusted certificate stayed for two thirds of its validity. | The file and the peers' answer name the directory, in a PEM block that the previous release skips. |
| 9 | etcd binds to what `net.Listen` accepts. | etcd `checkBindURLs` | `:8403` or a host name passed `config check`, and etcd never started. | The address is resolved first. |
| 10 | etcd reads PEM as the peer port does. | etcd `tlsutil.NewCertPool` | After a byte order mark it silently trusts no CA. | An error names the file and the cause. |
| 11 | One transaction holds all of a node's inventories. | etcd `DefaultMaxTxnOps` | It holds 128. | More shards are refused. |

For 4, a timer on one elected node was the alternative. It needs an election, and a remembered revision that a restore of
etcd voids. For 2, the leader could have tracked who was admitted last, but the removed member IDs, which etcd keeps, would still have
grown with each attempt. For 6, a guarded write would also bound the writers, but only by sending every request through Raft.

## Assumptions that hold

| Assumption | Source |
|---|---|
| The embedded etcd needs no defragmentation. | 221,510 swaps in 180 s: the database had 11.2 MiB after 40 s and 11.9 MiB at the end; three members' heap stayed at 28 to 33 MiB. Months were not run. |
| An idle shard's record stays in the retained WAL. | In all nine samples of that run, and in the cold start after it. At least 16 MiB is retained, and the record is rewritten every 5 s. |
| Restarting etcd in one process releases its resources, also during reads. | 40 restarts under 200 readers: no panic, constant descriptors and mappings, under one goroutine more per restart. |
| A WAL file can be decoded alone, and a damaged length causes no large allocation. | etcd `wal/decoder.go` |
| A transaction that only reads is linearizable; one that writes is proposed whether or not its comparison holds. | etcd `v3_server.go` |
| The quota applies although the quota wrapper of the KV service is not used. | etcd `apply/quota.go` |
| `Aborted` ends a watch, which the client would otherwise resume. | clientv3 `isHaltErr` |
| Writes stay under 1.5 MiB, and messages under 16 MiB. | Roots: 16 records of 64 KiB. Submission batches and tail chunks: 2 MiB, with issuers in pages. |
| The keepalive timeout sets `TCP_USER_TIMEOUT` on both ends; 10 s is the shortest interval. | gRPC `http2_client.go`, `http2_server.go`, `internal.go` |
| Peer calls ignore `HTTPS_PROXY`. | gRPC `resolver_wrapper.go`: a custom dialer disables it. |
| minio-go quotes entity tags but not `*`, follows no redirect, decompresses nothing, and reads static credentials for every request. | `api-put-object.go`, `api.go`, `transport.go`, `credentials.go` |
| A retried conditional PUT may fail although it took effect. | minio-go `retry.go`. The uploader reads the checkpoint again after any error. |
| Any node can answer `tls-alpn-01`, and renewal works. | The end-to-end test with the Pebble ACME server |
| Only Pebble's `vfs` is in use, and `SyncData` is `fdatasync`. | The imports; `vfs/default_linux.go` |
| WAL files, segments, index runs and import fences are synced, renamed, and their directory synced before anything depends on them. | Their code. `renameio` syncs no directory, which `internal/durable` now does. |
| The checkpoint's key ID and signature, `leaf_index`, tile paths and widths, content types, gzip, cache headers, and the appended root under `issuer/` | static-ct-api; 52 requests to `tilelog dev` with real chains |
| The JSON of other encoders (`\/`, `\u002B`, `\u003d`, wrapped base64, a chunked body) gives the same receipt; a malformed body gives 400 or 413. | The same requests |
| Precertificate signing certificates may be rejected; keys and signatures other than RSA and ECDSA must be. | static-ct-api; Chrome's policy |
| Debian's roots and the SHA-1 Merge Delay Monitor Root load. A frozen shard's checkpoint stays fresh. | `tilelog dev`: 0.8 s old, 8 s after the freeze |
| The metadata has the required fields, and the CCADB columns are the right ones. | Chrome's two schemas; Sunlight's parser of that report |
| A witness answers old size 0 with 409 and its size; 403, 404 and 422 mean what the client says; ML-DSA-44 keys parse. | tlog-witness, tlog-cosignature; `formats/note` |

## Left as it is

- etcd's Raft transport and its client obey `HTTPS_PROXY`, and the transport has no option against it. The deployment guide says to set `NO_PROXY`.
- etcd reads the cluster CA only at its start. The procedure for replacing the CA restarts the nodes.
- The embedded lock has no command to clear etcd's `NOSPACE` alarm. Stopping all lock nodes and starting them again founds a new cluster without it.
- When the roots change, every submit node reads all records again, about 1 MB with 600 roots.
- One malformed root in the CCADB report stops all additions from it. A metric and a warning show that.
- The mirror deletes a partial tile 60 s after its full tile, as the specification allows. Sunlight's client has no fallback to the full tile.
- The reader of other logs accepts only P-256 keys and no extension but `leaf_index`, and ignores `Retry-After`. The specification also allows RSA and ML-DSA-44.
- Without birth times in the file system, the copy marker has only the inode number, which can repeat. Snapshots of ZFS and Btrfs preserve both.

# Counting and limiting clients in bounded memory

## Problem

An operator could see that submissions were rejected, but not whose or why, and could not limit one client.
The number of client addresses is unbounded.

## Options

| Option | Assessment |
|---|---|
| A metric label or a map entry for each client | Unbounded. |
| Counters indexed by a hash, as in `admission` | They cannot name a client, and a CA that collides with an abusive client would share its limit. |
| An LRU cache | It needs one lock, and a burst of new addresses evicts the heavy clients. |
| A set-associative table that evicts the lightest client | Chosen, and the only one built. An eviction can undercount a client, but never refuses a request. |

The table has 512 sets of 8 entries, in under 512 KiB for each API. Limiting and counting a request takes 80 ns, or 179 ns if
every request has a new address, without allocation (`BenchmarkRequest`, one run on a shared machine). Among 200,000 clients
with one request each, a client with 1% of the requests is counted to within 1%.

Error samples are kept for each cause, because one ring buffer would hold only the most frequent cause.

## The PROXY protocol

The listener of go-proxyproto wraps each connection, which hides the `*net.TCPConn` that `sendfile` and the disconnect poll need.
The socket therefore calls only the library's parser, on its first read. The header is optional, so that existing HTTP balancers in
`trusted_proxies` keep working. Other peers' bytes never reach the parser.

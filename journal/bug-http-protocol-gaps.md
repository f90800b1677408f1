# Four limits and formats held only for HTTP/1.1 or only for some endpoints

**Found by.** Independent testers of the public API and of storage.

**How it showed.** `get-roots` ignored `client_limits`. An HTTP/2 header could take 12 s, and one of 18 KB got an HTML page. A large tile
was chunked for an HTTP/1.0 client.

**Cause.** Each rule was implemented on one path, and net/http or fasthttp decided on the other.

**Fix.** The router applies the read limit to `get-roots` and the documents. The HTTP/2 connection tracks frame boundaries and limits the
wait within a header; the handler checks the header's size. An HTTP/1.0 body of unknown length ends with its connection, which is reset
after a failure.

**Cost and limits.** A late HTTP/2 header closes the connection without a 408, because no stream exists yet. Above 32 KiB, net/http still
answers itself. A node without the `read` role does not limit `get-roots`.

**Test.** `TestReadLimitCoversRootsAndDocuments`, `TestIncompleteHTTP2HeaderClosesOnlyItsConnection`,
`TestOversizedHTTP2HeaderGetsTheDocumentedRefusal`, `TestLargeTileIsNotChunkedForHTTP10`.

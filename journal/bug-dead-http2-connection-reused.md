# A lost HTTP/2 connection disabled a witness and the monitor

**Found by.** An independent tester of the connectors.

**Symptom.** Ninety seconds after a connection was lost without a reset, every request still timed out, although new connections worked.

**Cause.** A timeout resets only its stream, and no transport sent pings.

**Fix.** Package `httpclient` pings a connection that has been silent for 5 s, and closes it after 10 s more.

**Alternatives and other code.** Witnesses, the client commands, imports, CCADB, ACME and the status client use it. The mirror's transport speaks only
HTTP/1.1, where a timeout closes the connection.

**Cost.** One ping per 5 s on an idle connection.

**Tests.** `TestLostHTTP2ConnectionIsReplaced`.

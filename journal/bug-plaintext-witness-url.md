# A witness could be reached without TLS

**Found by.** A review of the documented limits.

**Symptom.** `tilelog init` accepted `http://` for any witness. A party on the path could then block a cold start or hide a rollback.

**Cause.** A witness's size is unsigned, so only TLS authenticates it.

**Fix.** `init` and `apply` refuse such a URL unless it is on loopback. Nodes still accept it, so installed bundles keep starting.

**Alternatives and other code.** The monitoring URL serves only signed checkpoints. The mirror's endpoint may still use `http`, as S3 services on a
private network often do; its record has a MAC, but can be hidden.

**Cost.** A cluster file with such a URL must be changed before the next `apply`.

**Tests.** `TestWitnessURLNeedsTLSExceptOnLoopback`.

# `apply` installed credentials that the bucket rejects

**Problem.** On five nodes with versitygw, `apply` installed a `credentials_file` with a mistyped secret on every host, and reported success.
The nodes read that file at each request, so no restart followed whose failure could have stopped the rollout. Every synchronous shard then answered 503.

| Option | Result |
|---|---|
| A node keeps its previous credentials while the new ones fail. | Not built. The error would stay hidden until the next restart, or the revocation of the old key. |
| `apply` installs the file on one node, and asks it to test the bucket. | Not built. It needs a new call, and that node may be the sequencer. |
| `apply` sends one GET from the operator's machine, if the file has changed. | Chosen |

A firewall or the bucket's policy may admit only the nodes, so `apply` refuses only `InvalidAccessKeyId` and `SignatureDoesNotMatch`, and warns of any other error.
It therefore still installs a valid key that lacks a permission. It does not test a file with an absolute path, or `default_credentials`.

**Test.** `TestApplyRefusesCredentialsThatTheBucketRejects`. Both refusals were also checked against versitygw.

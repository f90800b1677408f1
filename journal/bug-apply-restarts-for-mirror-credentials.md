# New mirror credentials restarted every node

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** 3 of 3 nodes restarted, and `apply` refused while a host was down.
- **Cause:** The file's content was part of the restart digest, although each request reads it again.
- **Fix:** The digest omits it.
- **Elsewhere:** Of the other configured files, only CA files and public keys remain in the digest.
- **Cost:** With `credentials_file`, the digest differs between releases, so `apply` needs this release on the workstation and on all nodes.
- **Test:** `TestMirrorCredentialsNeedNoRestart`.

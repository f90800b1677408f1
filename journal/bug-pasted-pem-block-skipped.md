# A pasted PEM block was skipped silently

- **Symptom:** A word processor replaces `-----` by dashes, and a copy from a web page or from `get-roots` has no markers. Such a root or blocked key was ignored beside an intact one.
  A cluster CA file lost a certificate with a missing line or the label `TRUSTED CERTIFICATE`, and a key file could have a second, damaged key.
- **Cause:** There were three readers with three rules, and six direct uses of `encoding/pem`, which skips what it cannot decode.
- **Fix:** `pemfile` reads every PEM file that a user supplies. Outside its complete blocks, a line is an error if it has a marker, a BEGIN line with other hyphens, spaces or case, the base64 of a DER sequence, or only 64 to 76 base64 characters.
  `crypto/tls` gets the blocks re-encoded. TLS files and keys thereby gain what roots had: UTF-16, indentation, and blocks that are joined without a line end.
- **Rejected:** Repairing altered markers, because an editor that replaces hyphens may have changed more, and the error names the line. Refusing any long base64 run, which matches URLs. Matching an END line in any case, which matches `--- End Entity Certificate ---`.
- **Limits:** After `#`, only an exact marker is an error. A node still starts with a damaged intermediate in `public_tls`, and logs it; `config check` refuses it.
- **Tests:** `TestAlteredBlockIsAnError`, `TestDescriptiveTextIsIgnored`, `TestPoolOmitsNoCertificate`, `FuzzDecode`.

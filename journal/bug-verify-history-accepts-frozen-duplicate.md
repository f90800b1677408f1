# `verify-history` accepted 403 `shard_frozen` for a logged certificate

- **Found by:** A tester of the clients, as a lead. A developer reproduced it with a synthetic record.
- **Symptom:** A record passed although a frozen shard had refused a certificate that it contains.
- **Cause:** The checker compared that status only with later receipts.
- **Fix:** It is a violation of `P4/freeze` if the final tree has the refused key. The sequencer looks for a duplicate before it checks the freeze, so no correct log gives that answer.
- **Rejected:** Refusing the status for every duplicate, because the first submission may have been refused too.
- **Elsewhere:** Every other final error of a valid submission was already a violation.
- **Cost:** One temporary record for each such refusal.
- **Test:** `TestFrozenShardMustAnswerLoggedCertificate`.

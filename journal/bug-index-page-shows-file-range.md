# The index page showed the range in the node's file

- **Found by** an independent tester of the public pages, in a browser.
- **Symptom.** After a change of `not_after_limit` in one node's file, its `/SHARD/` showed that range, while the node enforced the replicated one.
- **Cause.** `BuildIndexPage` read the configuration.
- **Fix.** It reads the replicated settings, through the same function as `log.v3.json`. A node that has never learned them still shows its file's.
- **Elsewhere.** The operator list has no replicated setting.
- **Cost.** A build of the page queries each shard's write set, in parallel. Builds are cached.
- **Test.** `TestIndexPageShowsReplicatedRange`.

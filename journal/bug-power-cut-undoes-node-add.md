# A power cut within a second undid `node add` or `node drain`

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The node was draining again after "Node n4 is in service". A drain that lost its flag waited forever.
- **Cause:** After a cold start the flag comes from the caches, which were written at most once a second.
- **Fix:** A changed flag is cached at once, as a removal is.
- **Cost and limits:** The command does not wait for that write, so a window of one file write remains. A drain that loses its flag in it must be repeated.
- **Test:** `TestDrainAndItsReversalAreCachedAtOnce`.

# Status shows a node with a full disk as down (open)

- **Found by** a review of the reported issues.
- **Symptom.** `tilelog status` and the other nodes' pages say that the node does not answer, although it runs and serves reads. They name a full disk only as
  a possible cause, with the last reported free space if that was low. The node's own page and its log give the cause.
- **Cause.** The node closes its peer port, so that its peers treat it as failed. `status` reaches nodes only through that port.
- **Fix.** None was attempted. It needs a peer server that describes the node and refuses every other call.
- **Test.** `TestStatusNamesFullDiskOfAnotherNode`, an expected failure.

# A descriptor test counted its background load

**Found by** a developer who repeated the end-to-end tests on an overloaded machine. `TestIdleConnectionsToInternalPortsLeaveDescriptorsFree` once counted 295 descriptors, against a limit of 256.

**Probable cause.** The test limits what idle connections to the internal ports occupy, but counted every descriptor of the node. Its load opens a connection to the public port for each pending
request, and that port may by design use 256. The count follows a restart of the node, which took 10 s in the failed run. That run recorded no breakdown.

**Fix.** The test omits the sockets of the public port, and lowers its limit by 32, to 224. In five runs, the public port had 23 to 29 descriptors and the rest 168 to 177, so the limit on the rest is
no higher than before. The load, the idle connections and the check for `EMFILE` are unchanged.

# The synchronous mirror on separate machines

**Questions.** On one 32-core machine, the clients of a synchronous worst day fell behind: a receipt takes 0.4 s, so a failover needs over 20,000 new TLS connections, and their handshakes compete with the nodes.

1. With clients on their own machines, what are the p99 and the cost of a failover at 24,000/s, in both modes?
2. Do the three drills of a power cut, copied disks and a total loss pass when power really fails, so that unsynced writes are lost and no connection is closed?

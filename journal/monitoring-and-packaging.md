# Monitoring and packaging

**Status page.** The admin listener is on loopback, so a browser reaches one node through a tunnel. That node collects the
others' counters over the peer port, and the page computes the differences. A history on each node would fill the plots at
once, but a dead node's share would vanish from the past. As built, a closed page costs nothing.

**Redundancy alerts** aggregate away the instance. The figures come from the shard's sequencer, so a failover would
otherwise restart the 15-minute timer.

**Clock skew** is measured against Prometheus's scrape time. Comparing nodes would miss an error that they share.

**Newer formats.** Listing the stored formats for the refusal test showed two without a check. A newer copy marker would
have been overwritten as a copy, and unreadable etcd files count as a stale disk. Neither can tell a new format from damage,
so the version of both is now in a file name, `format-N`.

**The fixture** is a cluster of one node, because peers would repair whatever a release failed to read. Its segment has
two-byte entries and still takes 4.7 MB, nearly all hashes and keys. The archive was 7.1 MB with gzip and is 4.8 MB with
xz, whose window reaches from the index's keys to the segment's.

**The unit** ran from the .deb under Debian 12's systemd in QEMU: install, a receipt, SIGKILL, the same receipt, a
reinstallation without a restart, and a purge that kept the data. `systemd-analyze security` rates its exposure 1.4 of 10.
Three nodes in one emulated machine on a saturated host needed 75 s and two attempts to found the lock.

**Rolling upgrade.** At a load average of 90 to 100 on 8 cores, two runs at 180 submissions/s had 760 and 515 failed
attempts, with handovers of up to 0.9 s. A third, on tmpfs, had none, with handovers of up to 0.4 s. A fourth, on disk
and a later commit, also had none. The cause of the slow handovers was not isolated.

**Not run.** The Dockerfile, the arm64 binary, and the dashboard in Grafana. The dashboard's queries are checked with
promtool, and its metric names against a live node.

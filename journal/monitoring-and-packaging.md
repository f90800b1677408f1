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

**arm64** ran under `qemu-aarch64`. It opened a data directory that the amd64 build had written, sequenced for two amd64
members, and its `verify-history` passed on 853 receipts. The tests of `sigverify`, `chain`, `ct`, `segment` and `wal` passed
too. Emulation on x86 does not exercise arm64's weaker memory ordering.

**The Dockerfile** was built unchanged with Buildah and chroot isolation. No registry was reachable, so local images stood in
for its two bases. Three containers formed a cluster and passed `verify-history`. The first attempt failed because user 65532
could not read the bundle; the manual now names the owner.

**The dashboard** has not run in Grafana, which neither Debian nor conda-forge supplied. Prometheus 2.42 scraped a cluster with a witness
and a mirror through a crash: all 20 queries returned series with their legends' labels, all 25 rules evaluated, and the alerts for
the dead node and the lost redundancy became pending.

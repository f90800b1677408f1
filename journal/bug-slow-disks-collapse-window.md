# Uniformly slow disks made nodes refuse a quarter of a light load

**Found by** an independent tester of connectors. With fsyncs of 130 ms on all nodes, 25% of 400 submissions a second got 503, against at most 2% on f1036ee. No release had the cause.

**Cause.** The admission window's target had been halved to 375 ms for [slow links](connection-throttle.md#the-window). Above the target the window shrinks, but no window shortens an fsync.

**Fix.** The target is 750 ms again. Adding the least recent latency to 375 ms was rejected on paper: under overload that latency is the target itself, so it drifts to the same limit.

**Cost.** By the earlier measurements, bursts on links of 50 Mbit/s push up to a fifth of the admitted entries past their deadline.

**Open.** The window still shrinks if every commit takes over 750 ms.

**Test.** `TestWindowRefusesNothingWithUniformlySlowDisks` failed before, with 115 of 130 requests a second.

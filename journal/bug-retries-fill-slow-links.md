# Open: retries that fill slow links prolong an outage

**Found by** the overload measurements.

**How it showed.** Three nodes had links of 15 Mbit/s, and two were paused. After 12 s at 320/s, or 20 s at 250/s, four of four runs issued almost nothing in the next 32 s.

**Cause.** The retries fill the links, so nothing commits. The node cannot tell that from an outage, in which it must answer 503 instead of dropping connections.

**Partial fix.** An address is throttled for 10 s once one in 200 of its refused requests has arrived late in each of 3 seconds. [The former rule](bug-throttle-in-outage.md) needed a single
late request, and lasted for the whole outage. A stall within a storm also no longer ends the throttle at once.

**Result.** Both cases reached 100 receipts/s within 20 s, in one run each, but neither was normal after 32 s. A third run, on a busy machine, issued almost nothing for 25 s:
in most seconds no request was late, although the link dropped a third of its packets. A request is often lost whole, and then arrives whole.

In three alternating pairs with the pause of 20 s, the former build issued nothing, and the new one reached 267 to 458 receipts/s after 15 to 30 s. At 50 Mbit/s and 800/s, the later start of the throttle
lengthened recovery from 18, 14 and 14 s to 20, 23 and 26 s. These runs predate [a restriction of the rule](bug-late-uploads-throttle-proxy.md).

**Failed attempts.** Three late requests in 50 ms as the trigger, without a minimum duration: no gain. One in 1,000 for 5 s: no clear gain.

**A fix needs** a direct measure of the link, such as the loss between the nodes. HAProxy on the clients' side avoids the problem: 300/s were normal after 13 to 17 s in four runs.

**Tests.** `TestRetriesThatFillALinkAreThrottledWithoutACommit` passes. `TestRetriesThatFillALinkWithoutLateRequestsAreThrottled` is an expected failure, on a model of the link.

**Later.** [Packet loss is now the trigger](connections.md#a-full-link), and the second test passes on a model with loss. On a real link, service is still not normal within 32 s.

**A test on a real link.** Three nodes and the client shared a loopback device of 20 Mbit/s with a buffer of 50 ms, at 200/s, and two nodes were paused for 14 s. In the 40 s after that, one run each:

| Client | Receipts per second |
|---|---|
| It retries for 60 s | 31 on average, mostly in two bursts |
| 20 instances that abandon a submission after 2 s, as a CA's do | About 200 from the second second on |

`TestReceiptsResumeAfterRetriesHaveFilledTheLink` is the expected failure. It requires half the rate in each of 8 seconds after the stall. In ten runs, the worst second had at most 2 receipts. With 2 Gbit/s it met the requirement.
A first version compared the sum of 5 seconds with 900, but the bursts moved that between 29 and 635, which left too little margin.

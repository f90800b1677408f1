# One pure function judges a takeover

**Problem.** The checks of a cold start were methods of the takeover's coroutine, in nine files, between its requests and waits. Only a simulated cluster could test one.
`tilelog status` and a metric recognized two refusals by substrings of their messages. `tilelog recover` could not say what it would override, because the rules ran only
inside a sequencer that had already fenced the members. The synchronous mirror adds five rules to the same code.

**Decision.** `verdict.JudgeTakeover(Facts)` returns one of: proceed, with the generation to propose; a fact that is missing; or a refusal with a reason code and the
restriction to store. The machine fetches the missing fact and calls it again. `JudgeCreation` uses the same loop.

| Option | Verdict |
|---|---|
| Gather every fact, then judge once | A failover would wait for the standbys and the mirror, which it must not need. The machine would have to repeat the rule that says when they are needed. |
| Pass the function an interface that fetches | It would not be pure, and the operator's machine could not run it on what it has read. |
| Return the missing fact (chosen) | The early checks run up to three times. They compare at most ten heads. |
| A dry run in the sequencer for `recover` | Its verdict needs the fences, which depose a working sequencer. |

Judging again is only the same as continuing if the earlier facts cannot change meanwhile. Three could:

- The restriction, which polls merge at any time. The facts have a copy from before the first wait.
- The standbys' sources, whose answers arrive after the survey has ended. The survey returns a copy. Their observed commit sizes stay shared, because a late one could refuse the takeover before, and still must.
- The suspension, which was tested before the survey, after it, and after the mirror's answer. Each gathered fact records its own value.

**Equivalence.** Seeds 0 to 499 of `TestRandomFaults` and of `TestRandomOperations` print the same 82,631 lines of `-trace-events` before and after the change, apart from a new field of the settings in one message.
The lines have every fault, refusal and takeover with its simulated time. Three mutations moved to the new package, and the same tests refute them.

## The verdict of `recover`

The command runs the same function on polled reports, the lock's record, and a sequencer node's answer about its sources. It has no key, no fence and no survey, so the result is a forecast, and authorizes nothing.
A serving shard is not judged, because its mirror can be read after a later commit than its members, and would then seem ahead.

A fork risk is a check of the automatic takeover that the command skips: the absent member, the lock's record at a cold start, the mirror's currency, the search for a larger write set and the standbys' confirmation.
Only the nodes know of the last two and of a suspension, so those come from their reason codes. Evidence that cannot be read counts as a risk, and so does a silent mirror:
the command retries for 30 s, and would override the mirror if it returned with an old state.

For a synchronous shard the forecast applies the ring's rules first. An open ring that is not behind makes the command an ordinary takeover, so it has a risk only without the lock's record.
The forecast cannot see a standby's observed commit, or whether a later tail's entries continue the ring's tree. If either shows a restored bucket, the sequencer falls back to the disks,
where it [omits an absent member only after a confirmation](mirror-commits-second-review.md).

## A total loss

Empty nodes and an empty lock prove that a shard was not created in this cluster, so `status` advised `shard create`. Only the mirror knows better.
Asking it within each status query was rejected: the page polls every second with a timeout of 500 ms, which a slow bucket would miss at random.
Instead each standby asks about the shards of which it knows no head, a second after its start and then every minute. A created shard costs no request.
A checkpoint alone does not count, because the bucket may be that of a log which is about to be imported; a generation record or a ring does.

Until the mirror answers, the finding for a shard that is not created says so.

## The mode in `status`

Only the serving sequencer knows why a shard has not entered the synchronous mode, and whether the bucket is complete. Both findings are advisory: `apply` waits for a cluster without problems
between two restarts, and the obstacle during an upgrade is the very nodes that it has yet to restart. `status.json` has them only on the sequencer's node. Asking that node would add a gathering of all its metrics to each request.

One match of text remains in `diagnosis`: the TLS alert for an expired certificate, which gRPC reports only as a string.

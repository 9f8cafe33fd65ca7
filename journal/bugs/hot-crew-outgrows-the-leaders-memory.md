# A hot crew outgrew its leader's memory

**Found by** an independent test of the limits, by a model.

**How it showed.** `hot-crew-merging.yaml` was played with 600 devices in place of 150, on nodes of one core and 2 GiB. The marks reached 1,227 MiB against a bound of 512, and the node passed its container after about 100 s. Each next leader had to read the same tail, and died too.

    bin/shapeshift fleet run lab/scenarios/hot-crew-merging.yaml --set fleet.devices=600 --set fleet.crew_size=600 --set waves.0.devices=600

**Cause.** A leader decides such edits about twice as fast as it folds them, and keeps the tail in memory. The only brake was the node's, which is an average over 32 spaces so that one cannot slow the rest. So nothing slowed that one either.

**Fix.** A space has a brake of its own, in `internal/shard/decide/brake.go`. Once its tail is over a quarter of the leader's memory (at least 64 MiB, and at most 1.5 GiB), its backlogs are decided one push at a time, with pauses in between. The pause grows with the tail, up to 2 s, so a space whose folds fail still gets on. Live edits and other spaces do not wait.

| Option | |
|---|---|
| Stop backlogs until the tail is short | Reasoned. A space whose folds fail would then never take another backlog |
| Brake at the gateway, where a waiting push would hold no place of its shard's | Reasoned. A gateway without a replica does not know the tail, and each gateway would brake by itself |
| Count the pause from the start of a push | Built first, and kept the memory. But a push that took longer than the pause left the fold no gap |
| Count it from the end | Chosen |

With the tail bounded, a second fault showed. Whenever a fold or an expiry shortened some history, each 512 KB of its work dropped the marks, and the next push read 240 MB of tail again. The marks now keep their tail, since the log has not changed. They also keep it under a shortage of memory while it is long.

**Tests.** `TestBacklogsWaitWhileATailIsTooLongAndLiveEditsDoNot`, those in `brake_test.go`, `TestALeaderKeepsItsTailWhenHistoriesExpire` and `TestMarksThatHaveKeptOnlyTheirTailGiveTheResultsOfTheFullSteps`, all in `internal/shard/decide`.
On a busy machine the finder's script had marks of at most 305 MiB and a node of at most 1,704, where it had been killed.

**A mistake of ours.** We first capped the share at 256 MiB, so that a new leader would have little to read. A crew of 400 then crawled on a node with room for its whole tail: 148 devices were still waiting after four minutes, where the code before the fix had synced them all in 52 s, with 7 GB. With the higher cap they took 87 s. Each is one run on a busy machine, and in the last two the folds had not ended when we stopped them.

**Cost.** A crew whose tail reaches its share is as slow as its folds.

**What is left.** On a small node such a crew still does not finish in minutes, as [a script](../../lab/open/limits/crowd-that-corrects-one-text-crawls.mjs) shows. Its busiest notes grow with each writer, and each merge and conflict repeats a whole note, so the log grows with the square of the crew. After about 220 devices the space decides only a few hundred edits a second.

- Its ledgers then pass their limit, and are shortened again after every few folds. Each 512 KB of that work makes the next push derive all of its heads again, which takes seconds, and the next 512 KB waits for that push. To drop only the heads of the records that have changed is the fix that we would try next. The marks must then go on noting the upsets of records that they have yet to read again.
- We tried pauses of four times a push's length, and putting off the shortening while the tail is long, in "Try longer pauses for a braked space, and shortening its histories later". After 160 s, 138 devices were waiting and not 161, and the space stood still for 20 s at a time. We removed it.
- In that trial the busiest note also reached its quota of open conflicts, and 466 valid edits were rejected as `quota_exceeded` and kept. That quota is checked only once a space has folded enough conflicts, so a larger node rejected none.
- The whole cure is a result that does not repeat its text, which [changes what every device installs](../cost-of-resolving.md#what-is-left).

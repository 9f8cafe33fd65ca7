# The known bugs of release 0.3

At commit 722a8743, every known way to lose data or to get a wrong answer was split into single bugs: S1 to S42 for saves, moves and erasure, R1 to R57 for recovery and earlier releases, and N1 to N14 for new finds.
These pages have a line for each. A bug counts as closed in one of three ways, and each needs an ordinary test.

1. It is fixed.
2. The product cannot know what was meant. It then refuses or opens a conflict at the time, and keeps the work.
3. The information no longer exists anywhere. The page has the proof, and the command says what is gone.

[The known issues](../../docs/known-issues.md) lists what is still open.

| Page | Rows |
|---|---|
| [Forms, recounts and the sides of conflicts](forms.md) | S1 to S7, S13, S14, S18, S22, N6 |
| [Known bugs of removals, orphans and two judges](removals.md) | S8 to S12, S19, S25, S28, S42, R21, R23 |
| [Known bugs of devices](devices.md) | S15 to S17, S26, S27, S35, S37 to S39, N5, N7 |
| [Amendments and moves](refusals.md) | S21, S23, S24, S36, S40, S41, N8, N14 |
| [Edits that return after a restore](returns.md) | R1, R3, R4, R6 to R15, R22, R46, R57 |
| [Known bugs of unsafe recovery, orders to set edits aside, and file stores](recovery.md) | R16 to R18, R24 to R30, R32, R33, R49 |
| [The bugs of exports, reverts, webhooks and erasure](commands.md) | R2, R19, R20, R31, R34 to R44, S29 to S34 |
| [The known bugs of imports](imports.md) | N1 to N3, S20, R53 |
| [The example app and the console](screens.md) | N10 to N13 |
| [Known bugs of earlier releases, and of a merging crew](earlier-releases.md) | N4, N9, R5, R45, R47, R48, R50 to R52, R54 to R56 |
| [The last known bugs of the server](server.md) | What was left of S29 to S31, N2, R6, R15 and R27 |
| [The scripts of earlier bugs, played again](earlier-scripts.md) | None. It checks that earlier bugs stay gone |

## What was measured afterwards

**The three laws** were played on seeds that nobody had used, at commit 4f173c80.

| Law | Seeds | Broken |
|---|---|---|
| Saves, in the SDK and in Go | 500001 to 503000, for each client | 0 |
| Removals | 700001 to 703000 | 0 |
| A restore changes nothing | 300000 to 302999 | No silent difference. In two, an edit stayed rejected after the same backup had been restored twice, which the test counts as a failure |

**Needless conflicts in `make ordinary`,** in 10,048 saves for each seed. No run had a silent loss, a double or an untold loser. Each commit ran with its own judge, and the runs depend on timing.

| Seed | 722a8743 | 4f173c80 | And over a removed photo that its remover could not see | Needless rejections, before and after |
|---|---|---|---|---|
| 91001 | 6 | 5 | 0 | 0 and 2 |
| 91002 | 7 | 5 | 2 | 0 and 0 |
| 91003 | 13 | 9 | 4 | 0 and 0 |

That is 8.6 in 10,000 saves before, and 8.3 after with the new rule's conflicts counted.

**The main job costs about what it did.** These are three runs of `lab/bench/storm.sh` with `small-storm`, in turn, on a quiet machine of 32 cores. None had a violation or a rejected edit.

| | 722a8743 | 2688c856 |
|---|---|---|
| Time to synced, p99 | 235, 242, 246 ms | 239, 244, 246 ms |
| The servers' CPU | 48.2, 49.8, 49.9 s | 49.6, 50.6, 52.6 s |
| The p99 with a node killed | 316, 331, 397 ms | 310, 328, 341 ms |

**Second readings were worth as much as the fixes.** Each fix was read by a model that had not written it, and played on the old and the new code. Nearly every reading found a bug, and several found one that the fix had brought:
a sweep of former file stores that deleted a live cluster's photos, raised births that showed old clients a deleted entity, a repeat that was dropped because a colleague had made the same change, and losers of rival words who went untold after a restore.
The readers' own fixes then had bugs too, so expect more in the last of them, which nobody has read.

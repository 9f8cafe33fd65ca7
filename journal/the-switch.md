# Switching to the second core

The second core grew in a folder `next/`, each package at the path that it would have later, while the first one served. When should the two change places?

| Option | For | Against |
|---|---|---|
| Switch last, once the lab, the upgrade and the bugs were done | Every commit works | Each checker needs two modes, and each fix outside the core is made twice. Two such fixes had already been missed |
| Switch first, and release nothing until the rest is done | Everybody works at the final paths, and each checker is ported in place | Parts of the lab do not compile for some commits, and the upgrade from 0.1 must be finished before anything can be released |

We switched first. Because the paths mirrored each other, the move took one script and a few dozen edits by hand, nearly all in the commands. Commit `a01032a6` is the last that has both cores, with all of the first one's tests.

One guess was wrong. We had counted the console, the example app and `dev` as independent of the core, since they use only public interfaces. Ten of their tests failed, because they expected a late change to a deleted record to be rejected, or read the log's ops.
They should have run on the second core as soon as it had an HTTP API.

The first core had also left code in packages that both shared. `deadcode` found 600 lines of it, mostly the old merging of items in `model/threeway`. Two cases of `TestCorners` went with that.

## Measured

These are three runs each of `lab/bench/storm.sh`, on three nodes of one quiet machine with 32 AMD EPYC cores. Every edit was checked, and no run had a violation.
The small storm was timed in turn with release 0.1, with six cores for the nodes and `--set checks.history_records=0`. The hot crews had twelve.

| | Release 0.1 | This core | Target |
|---|---|---|---|
| `small-storm`: the servers' CPU, with folding paid | 46.1, 46.6, 49.6 s | 39.9, 40.4, 41.1 s | 0.6 of release 0.1's |
| `small-storm`: p99 time to synced | 146, 163, 164 ms | 184, 186, 229 ms | |
| `hot-crew`: p99 time to synced | Not run | 3.1, 3.4, 3.8 s | 3 s |
| `hot-crew-merging`: the same | Not run | 12.2, 12.5, 15.5 s | 3 s |

## What the fixes after the switch cost

The table above is from before the switch. Some sixty fixes followed, and none of these comparisons shows a cost beyond the noise. Each pair was timed in turn, on the same kind of machine, with no violation or wrong answer.

| | Before | After |
|---|---|---|
| `small-storm`, the servers' CPU | Release 0.1: 44.1, 49.4, 50.8 s | `5f623750`: 39.1, 44.4, 45.2 s |
| `hot-crew`, p99 | `b32a4bfa`: 3.6, 3.7, 3.8 s | `ff18a02d`: 3.6, 3.7, 3.8 s |
| A device's return with 2,000 racing edits, the worst of nine cases | `a01032a6`: 4.0, 4.4 s | `c57162e1`: 3.6, 4.4 s |

The last row has only two runs of each. A limit of two minutes on the whole script, which was too tight, cut off the third.

## Charging for the leader's time

The first core priced an edit's merges, rules and chains of ancestors, each by an estimate of its own. The second dropped those calls with the code around them, and no test noticed. A reading of the guide to limits against the code did.
Since one leader now does all that work in one place, it measures the time and returns it with the verdicts, and the estimates are gone. This is among the changes in the `hot-crew` row. Its effect on `make bench-contain` has not been measured.

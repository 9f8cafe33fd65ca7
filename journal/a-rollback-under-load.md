# What an amendment costs a full cluster

## The problem

On [30 real nodes](the-customers-fleet.md), a rollback with an amendment took the cluster from 1.2 million edits a second to 0.3 million, at the same CPU. Yet repairs were only an eighth of its profile, and the sweep under a hundredth.
The nodes were full before the rollback, and most of their work is fixed: live edits, feeds and downloads. So whatever an amendment adds comes out of the backlogs' share alone.

These are CPU seconds in 460 s of nodes' time, 45 s and 106 s into that run. The rollback came at 70 s.

| | Before | After | Why |
|---|---|---|---|
| Millions of edits, about | 18 | 4.5 | |
| Repairs before edits | 0 | 163 | The next three rows are among those |
| Replaying the amended fields | 0 | 44 | This is the only part that must be done |
| Making a checkpoint of every field | 0 | 26 | Even for a repair that was then not logged |
| Packing the pieces of runs that repairs had cut | 0 | 23 | Each cut also threw away what had been resolved ahead |
| Reading records and deriving heads | 138 | 120 | Four times as much for each edit. The new catalog dropped all marks and heads, and each repair dropped its record's again |
| Asking whether a live frame is a departure | 0 | 32 | Each follower decoded each repair, with all its conflicts |
| All | 1,295 | 1,290 | |

## What was changed

- **Marks and heads outlast a new catalog,** except in the fields whose lenses or settings it changes. This serves a migration too. A catalog that joins fields, changes a link or erases something still keeps only the tail.
- **They outlast a repair** that the leader makes for an edit, except in the fields that it has replayed.
- **A backlog's repairs come before its first edit,** until its space has been swept. This was [tried before](repairing-a-part.md#repairs-before-a-runs-first-edit), on nodes that had room, and showed no gain there.
- **A repair of some fields makes no checkpoint.** The next fold does.
- **A node tells a departure from a repair once,** by the kind of its first effect.
- **The sweep rests in proportion to its work,** and between its transactions too. It had rested for 30 ms after any piece, however long.

No format changes, and no edit's result. A repair may come earlier in the log than it did, as the sweep's always could.

## What it gained

[The script](../lab/open/limits/amendment-slows-a-busy-clusters-returns.mjs) has the scenario: a 250th of the fleet, on three nodes that share two cores. The two versions ran in turn on a quiet machine, with other benchmarks on its other cores. No run had a violation.

| Three runs each | Before | After |
|---|---|---|
| Returns at p99, in s | 10.6, 10.2, 9.9 | 7.7, 7.7, 4.6 |
| Seconds until the last had synced; the last arrives at 16 | 23.7, 22.0, 21.4 | 21.1, 21.0, 18.2 |
| Live acks at p99, in ms | 541, 623, 545 | 451, 391, 410 |
| The nodes' CPU seconds, until all was folded and swept | 65.8, 58.5, 55.3 | 56.8, 60.2, 55.0 |
| Seconds of folding and sweeping after the last edit | 12.0, 11.1, 10.0 | 11.5, 13.1, 13.7 |

**So users wait about a quarter less, and the CPU in all has not measurably fallen.** The changes were not timed apart. In one pair of profiles from a busy machine, before the sweep's pace was changed, the leaders' deciding fell from 25.5 to 17.4 s, its shortcuts from 6.8 to 2.5, and its packing from 1.9 to 0.8. Folds rose from 13.1 to 18.3.
Neither the full fleet nor its migration was played again.

## What we got wrong

- **We expected most logged repairs to be needless.** We counted the 15,000 of one run. All but one left every step and cell as it was, and 2,500 were visible all the same. We read five of those, and each had rightly changed a conflict, whose sides are stored in the wrong lens's fields.
- **We expected the sweep to be in the way.** It was a tenth of the CPU on one machine, and next to nothing on the full cluster, where it already stood back.
- **The random histories hardly test a repair of some fields.** In 150 seeds, 9 of 597 repairs were such. `TestMarksThatOutlastAmendmentsAndRepairsGiveTheResultsOfTheFullSteps` only races, and passed 250 further seeds.

## What stands in the way

A repair that changes one conflict logs its record's whole ledger and all its conflicts. Three replicas store that, every follower is sent the record, and the bytes bring folds forward. An entry with only the changed conflicts and claims would end that, and needs a new format.
The sweep also replays each visible repair twice, and its own repairs still drop their records' heads.

A later profile of that script, on a busy machine, showed no cheap gain. Of 36 s of the nodes' CPU, the sweep took 4.6 s, of which 2.4 s went into reading tails to find records that may need repair. The repairs before edits took 2.1 s, and folds 4.8 s. Nothing was changed.

## An independent test

**Review.** A model played random races through publications, changes of merge setting, amendments, rollbacks, new rules and erasures of fields. Each story ran on a real node that stayed up, and on one that was restarted after each such step.
It found no stale mark or head, but did find [an older bug](bugs/a-conflict-is-missed-once-a-field-no-longer-merges.md). With that mended, 50 stories ended alike. So did 8 in which backlogs raced with the sweep, and 6 had the values that release 0.4 gives.
Each test of a gain fails with its part of the change taken out.
Five safeguards could be taken out with no test of the marks failing. `shared_conflicts_test.go` and `merge_settings_test.go` now catch three. None catches a repair that keeps the marks of the fields which it has replayed, or a trim that keeps the heads of items.
By reading, the new yields come while the space is held, or in a fold's snapshot, so nothing can happen during one that could not before.

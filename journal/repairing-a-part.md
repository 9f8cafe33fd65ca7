# Repairing only the amended fields

## The problem

After a rollback with an amendment, returns had a p99 of 14 to 19 s in a small run of `lab/bench/rollback.sh`, and of 101 s at full size. The rollback itself was never slow: [its five seconds](rollback.md#the-five-seconds-that-were-not-the-rollbacks) were the command's wait.

We played a 24th of that scenario on three nodes that shared three cores with the generator: 28 spaces, and 437,000 edits under the bad version in 20 s. Its spaces have histories as long as those of the whole.
In the 20 s after the rollback, repairs took 10.2 of the nodes' 33 s of CPU, or 23 µs for each edit in the histories. Each repair decided its record's whole history again, up to three times, and the sweep and an edit often both did so.

The floor is to decide once each write to an amended field, which is about one in ten, and to pass over the others. By reasoning that is under 1 µs for each edit in the histories.

## The options

| | |
|---|---|
| Replay the amended fields only to see whether anything changes, and replay everything if so | Not built. Busy records cost the most, and are the likeliest to change |
| Decide the edit first, and repair afterwards | Not built. Its verdict and its conflicts would differ from those of a record that had been repaired |
| **Cut the amended fields out as a record of their own, replay that with the same code, and splice the result back** | [Built](../model/resolve/repair_part.go) |

The part takes in any field that shares an open conflict with it. A delete, a second create, a formula, or a settlement, retry or note on its own fields ties it to the rest, and the whole history is then replayed as before.
The other fields keep their checkpoint of claims, so nothing of theirs is derived again.

## What each change gained

These are single runs on a busy machine. The same binary gave a p99 of 1.4 s and of 2.9 s, so trust the CPU.

| | Repairs, in all | Leaders' deciding, repairs included | p99 of the returns that meet the rollback | p99 of those before it |
|---|---|---|---|---|
| Before | 10.2 s | 9.5 s | 3.3 s | 0.42 s |
| Only the amended fields | 2.8 s | 6.0 s | 1.4 and 2.9 s | 0.35 and 0.61 s |
| And the four below, which were not run apart | 2.6 s | 4.4 s | 0.63 s | 0.48 s |

- An edit's repair reads the record from the marks. It had read it a second time, and indexed the whole tail again for that.
- A repair that changes nothing is not logged. Each had cut a run in two, and had sent its record to every device.
- A head starts from the last step that replaced its record, and does not decode that step's conflicts.
- The sweep rests while the node is short of CPU.

The backlogs before the rollback have 4,200 edits and those after it 600, so an edit that meets a repair still costs several times a plain one.

**At a larger size the returns are still slow.** We played a third of `rollback.sh` once (`--set fleet.depots=36 --scale 0.3334`), with the nodes and the generators on 8 cores, and 3.9 million edits.
The rollback reached every node in 204 ms and every connected device in 133 ms, and the judge passed every space. But the late returns had a p99 of 9.8 s, against 2.4 s before the rollback. That run was not profiled, and the earlier code was not run at that size.

## What the comparison found

Every repair in the resolver's tests is now made both ways, and must give the same cells, conflicts, history and claims. `TestRepairingAnyFieldGivesWhatRepairingTheRecordDoes` does so for any field of hostile histories.

- **The whole replay changed the digest of a conflict in a field that had gained a lens since,** although no amendment bore on it. A settlement that was on its way would have been refused. That is mended.
- The whole replay also listed the record's writers a second time, on top of the first. Both ways now leave that list alone.
- A record whose repair changed nothing was never swept, so its history could not expire until somebody edited it. Expiry now makes such a repair itself, if the part stands alone.
- Our first version missed a settlement that an earlier repair had left with no effect. The vectors caught that, and the random histories did not.

## A second reading

- **Seeds 8200221 and 8200239 were the whole replay's fault.** For an amendment of another field, it searched again for a figure that had misled a sum's author, in cells that an earlier repair may have replaced. A repair now searches only in fields that were amended since the history was last sound.
- The stories log every repair, so they never met a record whose idle repair had been left out. We played 1,500 new seeds of any schema with those left out, so that each later change of the schema repaired the record again. Four broke a law, and each of them breaks it alike without repairs of parts.
- The test of the leader's shortcuts no longer demands that a repair be logged. It makes the repair itself, fails if devices would see it, and judges the edit on the repaired record. That is as strict about results. But it repairs by parts too, so only the resolver's tests compare those with the whole replay.

## What stands in the way

A repair that changes anything logs the record's whole ledger and all its conflicts. For a busy record that is hundreds of kilobytes, which the leader packs, the deputy unpacks and a fold packs again: folds took 3.6 s of the remaining 21.
To log only the changed steps needs a new kind of entry. The sweep's 2.5 s is mostly replays that it throws away, because they change nothing or an edit has come first.

## Asking the ledger first

On 30 real nodes, with two weeks of history in each space, a rollback with an amendment took over four minutes to drain. In the 20 s from 16 s after it, repairs before edits were 19% of the nodes' CPU.
Reading cold records was about as much, and reading tails again for the new catalog 8%.

We played 31 such spaces on one node. Of 6,656 records that edits had to ask about, 5,691 needed no repair, 454 had an idle one, 281 one that no device could see, and 230 a visible one.
Each was read whole to find that out, with all the conflicts of its page, and the sweep did so for every record. Now both [ask the stored ledger and the tail's steps](../model/resolve/repair.go) first.

| CPU seconds, side by side on a busy machine | Before | After |
|---|---|---|
| The sweep's search | 3.9 | 2.3 |
| Repairs before edits | 1.7 | 1.3 |

That is 2 of the node's 38 s, which took 28 s with no rollback. **So most of an amendment's cost stands:** replays, the logging of whole ledgers, the folds that those bring forward, and heads that are derived again.

| Not built | |
|---|---|
| Skip a field that nobody wrote in the amended version | Unsound. The lens also cuts and merges the writes of older versions |
| Follow the steps from before the lens, and do not decide them again | To follow a step on a field with a lens costs nearly as much, and most steps in the real profile were later than the lens |
| Call a repair idle if it leaves the checkpoint as it was | It would save logging some of the 281. But those are the longest histories, and each new leader would replay them again until they expire |

## Repairs before a run's first edit

Cleaner profiles, from fresh data, showed a second cost. A repair takes a position in the log, so in the midst of a backlog it cuts the run in two. The leader then packs each piece anew, sends the pieces back to their author, and loses what it had resolved ahead.
Packing those pieces was a seventh of the repairs' CPU, and making a checkpoint of every field for each repaired record a sixth. Looking up a record's seat for each of its old conflicts was a twentieth, and is simply gone.

We built the rest in "Make a run's repairs before its first edit, and leave their checkpoints to the fold", and **took it out again, since we could not show a gain.**

| | As it is | No checkpoint | That, and ahead for edits that meet the amendment | That, and ahead for every edit |
|---|---|---|---|---|
| Three nodes with room, on a quiet machine: CPU seconds, median and range of six | 31.2 (30.1 to 38.1) | 32.6 (29.0 to 37.4) | 30.6 (27.8 to 36.1) | 33.3 (29.8 to 37.5) |
| One full core, on a busy machine: CPU seconds, twice | 20.7, 21.5 | 21.4, 19.6 | 21.1, 22.5 | 20.4, 20.0 |
| The first of those: deciding; folding | 8.2; 1.7 | 7.9; 2.1 | 7.4; 2.5 | 7.3; 2.4 |

The first row was the wrong test. With room, the sweep probably ends before most backlogs come, while on a full node it rests, and edits make the repairs. The last row suggests that a tenth of deciding moves to folding, which a storm puts off.
Full nodes with several replicas, on a quiet machine, would settle it. Both were [later put back](a-rollback-under-load.md), among other changes.

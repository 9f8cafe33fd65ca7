# The check of ordinary use

## The problem

Every checker passed at `ef08afd4`, and yet 17 short stories of ordinary work lost or doubled something. The checkers restate the specification, so
they share its mistakes: 98 of the reference's last 131 commits also changed the code that it checks. We needed a judge that cannot drift that way, because it
does not know how the product merges. It is in [`lab/checks/ordinary`](../lab/checks/ordinary), and was written without reading the second core's code. Its author had read that core's design, and
took from it the conflicts that no product can avoid.

## What the judge knows

The workload writes [a history](../lab/checks/ordinary/history.ts), and the judge reads nothing else. The history has what each person meant, and what each device showed after each sync.

- **An action sets one fact,** such as a job's city, a word of its notes, an item's remark, or which job has the item. Its value is a unique marker. An addition to a sum is
  a power of 4 that no other has used, so the total's digits show whether it counted once, twice or not at all, or was subtracted.
- **Only one device of a crew syncs at a time.** So the judge knows exactly what each author had been sent, with no clock and no cursor. Dozens of crews run side by side, so the nodes still work concurrently.

It has four rules.

1. Whatever is on a screen is there once, because somebody meant it in a save that was applied.
2. An applied action stays on show until somebody who knew of it replaces it, or removes its item or job. Otherwise its author has a conflict over that field at her next sync, as the side that lost.
3. If she keeps her side, the action is on show again, unless somebody has worked on the same thing since. Whatever else a `keep` undoes must be the other side's work.
4. A conflict or a rejection needs [a ground](../lab/checks/ordinary/judge/grounds.ts) that a user would accept, such as two people who set one fact unaware of each other.

It never predicts who wins.

## The options

Only the last column was built. The others were reasoned about, so they have no numbers.

| Question | What lost, and why | What we chose |
|---|---|---|
| When to judge | The final state alone. A silent overwrite is hidden as soon as a third person replaces the value on purpose, and in a busy field that always happens | Every screen after a sync. The device has it already, so it costs no request, and it checks the client too |
| How to tell that a conflict is about a loss | Looking for the marker in its value. A tick and a removal have none, and a side may be `omitted` | Its job, field and loser. That is loose, and rule 3 makes it strict |
| What a `keep` meant | Working it out from the conflict, which would trust the product's own account | The difference between the screens before and after, as far as it brings back one side or undoes the other |
| How to meet many releases and restores | One long run, in which few saves would meet a publication | *Seasons* of 5,000 saves. Each has a new cluster and goes through every release and one restore. They run in separate processes |

## What it finds at `ef08afd4`

Each column is one run of 10,048 saves, and gives the count for each 10,000. A seed fixes the workload's choices, but not timing or the product's own random ids, so a rerun differs a little.

| | Everything, 3 nodes, seed 12 | No restores, 3 nodes, seed 11 | No restores, refusals or deletes, 5 nodes, seed 13 |
|---|---|---|---|
| Silent losses | 357 | 82 | 78 |
| Changes on the wrong item | 14 | 10 | 20 |
| Doubles | 24 | 24 | 28 |
| Effects of rejected edits | 3 | 2 | 0 |
| Losers who were not told | 104 | 91 | 71 |
| A `keep` that does not bring the work back | 18 | 25 | 28 |
| Needless conflicts | 118 | 179 | 193 |
| Needless rejections | 21 | 24 | 1 |
| *Apart:* wrong guesses that were conflicts | 53 | 58 | 68 |
| *Apart:* conflicts that only a guess explains | 85 | 99 | 128 |

- In the first column, 298 of the 359 silent losses are the Go device's. That client keeps no acknowledged edits, so a restore loses them.
- We had expected 30 to 50 silent errors. Of the second column's 82, 38 are items in the wrong order, which leaves 44. Another 13 of those are statuses. Those that we read, in other runs, were a retry that undid its author's later correction, which is a matter of opinion: we count it, since nobody asks her.
- With nobody ever offline (`--without offline,stale-forms,close,restores`), two runs of 2,400 saves found nothing at all. So the workload's account of what it meant is right.
- In the third column, no error is in a status, a contact, notes, a sum or tags. The short run in `make test` asserts that much.

### Are the findings real?

The model that wrote the check read about a hundred traces, of every kind. They showed five mistakes of the judge, which are listed below and were mended before these runs. Most of the others plainly were errors, and many are the known stories. For some, the trace was too short to confirm the cause.
Four that looked doubtful were played again as short stories on a real node, without the harness, and all four happened:

| Story | Result |
|---|---|
| Bo adds an item in the middle of an extracted list, while Ana adds or removes another | His goes to the end, with no conflict, even with a `key` |
| Ana keeps her side of a conflict over an array, after Cy has remarked on another item | Cy's remark is gone, and he is not told |
| Ana ticks an item, Bo sees that and ticks another, and Cy's late addition replaces the array | Both ticks are gone, and Ana is not told |
| Ana's save is refused. She corrects the street, and then retries the save | The misspelt street is back, with no conflict |

## What it finds on the second core

**The second core does not pass yet.** It has 0 to 4 errors in 10,000 saves, where release 0.1 had 220 to 520, and nearly all of them are an item's place in its list after a restore.
A second model, which wrote neither the core nor the judge, made these runs. The table gives whole counts. Each seed was new when it was run.

| Seed | 202 | 303 | 404 | 505 | 606 | 707 | 808 |
|---|---|---|---|---|---|---|---|
| Commit | Before `8ef614f9` | `8ef614f9` | `036bf402` | `f6de242f` | `7e1777bf` | `5ae066fa` | `4d5c3f7b` |
| Nodes | 3 | 5 | 3 | 5 | 3, no restores | 5 | 3 |
| Saves | 20,096 | 20,096 | 60,288 | 90,432 | 80,384 | 60,288 | 80,384 |
| Silent losses | 2 | 0 | 12 | 12 | 0 | 14 | 20 |
| Changes on the wrong item | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Doubles | 0 | 0 | 0 | 1 | 0 | 0 | 0 |
| Effects of rejected edits | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Losers who were not told | 0 | 0 | 8 | 3 | 1 | 1 | 11 |
| A `keep` that does not bring the work back | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| Needless conflicts | 15 | 13 | 60 | 90 | 66 | 56 | 85 |
| Needless rejections | 0 | 0 | 0 | 1 | 6 | 7 | 14 |
| *Apart:* wrong guesses that were conflicts | 5 | 9 | 10 | 15 | 15 | 15 | 6 |
| *Apart:* conflicts that only a guess explains | 47 | 48 | 133 | 211 | 213 | 135 | 164 |

[The judge was corrected](test-changes.md#the-judge-of-ordinary-use-follows-what-happens-out-of-sight) after each of the first six seeds, and their columns are from judging the same histories again. **Only seed 808 was played after the last correction,** so it is the fair one.
Two of seed 505's 20 seasons did not start, because a port that the kernel had offered was taken. `--first-port` avoids that. The disk filled up near the end of that run.

The 86 errors are these. [`ordinary.test.ts`](../js/client/test/ordinary.test.ts) has a story on real nodes for each of the first four rows, marked as expected to fail.

| Errors | What happens |
|---|---|
| 76 | After a restore, an item is in another place. Mostly its addition has returned before an addition or reordering that its author had seen, and was placed without that. In at least three, a returning `keep` undid a newer reordering. We read seven of these, and sorted the rest by their symptom |
| 1 | A retried addition to a plain list moved its author's later item to the front |
| 1 | A `keep` undid a colleague's `keep` of another conflict over the status. This is the only silent loss of a value, and it needs no restore |
| 1 | A `keep` added an item beside its old wording, after a wrong guess in a save that was refused |
| 6 | An item of a plain list went, with its addition or its tick, and only those who had written the list were told. In four, the loser had already been told of an earlier loss of the same item, so the judge may be too strict. The other two follow a `keep` in a deleted job. None is reduced to a story |
| 1 | A `keep` did not bring back a remark on an item that had been moved between jobs. We have not found the cause |

Needless conflicts are at the limit of 10 in 10,000, and seed 808 is over it. Of seed 404's 60, 11 are a retried note against its author's later one, 10 are a typed figure against itself, and 9 have the look of a program that ticks what a colleague has ticked. Each of those has a story.
Another 9 are deletes that conflict with the dispatcher, probably over a permit, which the history does not record. We left them in the count.
Of the 28 needless rejections, 24 are eight keeps, each tried three times, of a change to an item whose new job has left the space.

**What we got wrong here.** After seed 202 it looked as if the product lost removals and failed keeps. In 13 of its 15 errors the user had asked for exactly what happened, in a job that was deleted at the time.
Then seeds 202 and 303 together suggested that order after a restore was rare. It took 60,000 saves to see that it is the main fault, and 330,000 to meet the loss of a value.

## What we got wrong

- **A conflict over a job's delete need not name the job's collection.** The judge took one for a conflict over a list, and blamed the `keep` that restored the job.
- **Not all that a `keep` changes is its user's wish.** To keep an earlier array also took away a tick. The judge then held that against a colleague who ticked the item again.
- **An author can stop wanting her work.** Ana ticked an item and removed it, and a colleague brought it back unticked. That is no loss of Ana's.
- **To undo a delete undoes all of them.** Two people had deleted a job, and the judge wanted the second to be told again when a third restored it.
- **One conflict counted twice,** because the SDK gives its time as a number, and the other clients as text.
- **We took the misplaced items for the judge's mistake,** since the first story that we played kept the order. Its rival edit was a tick. It takes an addition or a removal.

## Cost

At `ef08afd4`, 10,000 saves take about two minutes on four cores, or 35 to 50 ms of CPU each. The harness and the workload take about 1 ms of that, and the judge 0.5 ms. The rest is the nodes and the clients, which
resolve contested arrays on every read. There are two syncs for three saves, each on a new connection. Seasons share nothing, so the time should fall with the number of cores. We have not run more than two at once.

## What it leaves out

- **The judge can still be too strict,** since most new seeds have shown it a rare case. Read the trace before believing a finding.
- Every member of a crew follows both spaces. So a conflict that leaves with its job is played apart, once for each crew, in [`absence.ts`](../lab/checks/ordinary/workload/absence.ts).
- Two devices of one crew never sync at once, and a `keep` is never made offline. Only the SDK keeps a side. The other two clients dismiss.
- An order is not judged once two reorderings have met unawares. Nobody unticks, removes words or corrects a sum, and a conflict over a sum is only dismissed.
- Nobody saves a stale whole copy by id, which 0.1 documents as undoing colleagues' work.
- A restore may lose HTTP edits and keeps without blame. After one, any conflict that its loser had over the field counts as telling her, and conflicts during the recovery are never needless.
- Devices keep their data in memory, and do not crash. Nodes are killed, stopped and paused, but not cut off from each other. The promise check does those.

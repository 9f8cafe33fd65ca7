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

- **The judge has not yet met a product that is right under concurrency.** Its tests have small right histories, but a correct product may show it a case in which it is too strict. Read the trace before believing a finding.
- Two devices of one crew never sync at once, and a `keep` is never made offline. Only the SDK keeps a side. The other two clients dismiss.
- An order is not judged once two reorderings have met unawares. Nobody unticks, removes words or corrects a sum, and a conflict over a sum is only dismissed.
- Nobody saves a stale whole copy by id, which 0.1 documents as undoing colleagues' work.
- A restore may lose HTTP edits and keeps without blame. After one, any conflict that its loser had over the field counts as telling her, and conflicts during the recovery are never needless.
- Devices keep their data in memory, and do not crash. Nodes are killed, stopped and paused, but not cut off from each other. The promise check does those.

# Two typed figures that race are a conflict

## The problem

Two people count 300 where 500 is on show, and the stock ends at 100 with no conflict. Their apps make the very calls that two withdrawals of 200 would. A conflict was once [taken back](bugs/racing-withdrawals-are-a-conflict.md), since it came 231 times in 5,034 edits and an app had no way to avoid it. An app can now call `increment` or `recount`.

## What we chose

A device's typed figure is in doubt if the sum has changed, and its last figure is a colleague's that she had not seen. Both differences still count, and the conflict offers what she typed. A figure is a typed one, a write with no base, or a kept side. A program's write with a base is a difference, so the PostgreSQL source merges as before.

| Option | Outcome |
|---|---|
| A flag on each writer's claim, which was the first trial | By reading: a claim stands for all of its writer's changes, so an unseen increment after a figure that had been seen is a needless conflict. A recount's claim falls at the next addition, so a typed figure that races a recount still gives 100 untold. Every edit of a backlog has a conflict |
| Doubt only figures that lower the sum | Two counts of 700 over 500 give 900 untold |
| Let the later figure replace the earlier | It loses a withdrawal that was typed into a form |
| **Remember the last figure's op, among the book's removals** | It is exact, needs no new format, and costs one look-up. A backlog has one conflict |

Only the last figure need be checked. Whoever has seen it has seen those before it, and if it is her own, it was checked in its turn. That is false of a late one, so [the search goes on past those](bugs/a-restore-hides-a-race-of-typed-figures.md).

## What it costs

An edit that takes the shortcut pays nothing, and nor does an increment. Any other typed figure adds one entry to its field's book. That was not timed.
In one run of 1,500 saves of ordinary use, whose apps mostly type their totals, the conflicts went from 252 to 282. Its judge found no loss, and one needless conflict over a list, both before and after. That judge now accepts this conflict.
On 400 new seeds of the law of a record's life, 9100075, 9100108 and 9100362 have a needless conflict, with the rule and without it. No other law failed.
A figure that a leader of 0.4 has put in a checkpoint is not remembered. An amendment that decides old edits again can open this conflict for a race that release 0.4 let pass.

## The judges that changed

| Judge | It now wants |
|---|---|
| `judgeRace`, `TestEveryEditChangesOneFact` and the law of cents, in `model/resolve` | The conflict just if the rule holds. After a restore or a wrong lens, `judgeRace` only allows it |
| `lab/judge` | The same, if it has watched both steps. Otherwise it only allows it |
| The check of clashes, the second audit and ordinary use | They allow it only if a colleague's typed figure was not on show, and do not require it |
| `lab/promises/check.mjs` | The conflict just if the rule holds. At first it allowed it if any colleague had written that sum |
| `lab/released/random/judge.mjs` | None, as before. It allowed it for a while, needlessly: every write on a copy from release 0.1 is an increment, so no two figures race there |
| The frozen releases | The second of their two queues has it. No fixture was recorded again |
| The vectors, and the clients' tests | They expect it, with the same totals. Two tests that are about something else have the colleague call `increment` |

The lifecycle's players settle conflicts, so a new conflict changes what a seed plays. That would have changed 23 of the 43 seeds that are kept for bugs. `doubtsAsFound` has those players pass over the new conflicts, and 22 of the 23 then play exactly the history that they did. Seed 11028 does not, and that is not traced.
Without it, seed 701011 plays another history, which has a needless conflict over a merged text.

**Review.** A model that had not written the change played races on real nodes, beside release 0.4: with backlogs, increments, keeps, relaunches, a restart, an upgrade between the two figures, and restores in every order. Five figures that were typed in turn had no conflict in any order of return. [A restore could hide the race](bugs/a-restore-hides-a-race-of-typed-figures.md), which is mended. That a backlog's conflict offered its first figure [has since been mended](bugs/a-backlogs-conflict-offers-its-first-figure.md).
The check of promises now records each typed total with the marks that were on show. In 50 s under faults it wanted 134 such conflicts, and the server had exactly those. The check of clashes, the second audit and ordinary use still only allow the conflict, so they would pass a server that never opens it. The first and last also allow it for any racing figure, and not only the last.
The fleet now increments in seven of eight updates to a sum. Its rates and keys are the same, but an increment skips the search for what explains its base, and opens no conflict. So a figure for a scenario with sums is not comparable across that change. That was not timed.

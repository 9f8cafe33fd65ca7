# Each item remembers the order that its author wanted

## The problem

Of the 86 errors that [the check of ordinary use](ordinary-use.md#what-it-finds-on-the-second-core) first found on the second core, 76 were an item in the wrong place after a restore.
Ana adds x, Bo sees it and adds y after it, and a restore loses both. If Bo reconnects first, y is placed without x. Then x goes "as late as it can", which is after y.

Values had no such fault, because a value keeps a claim that says who wrote it and when. A place was decided once, and the reason for it was thrown away.

## The options

Only the last was built. The others failed on paper, so they have no numbers.

| Option | Why it lost |
|---|---|
| Hold a returning edit until those that its author had seen are back | Some never come back, such as HTTP edits |
| Give each item a fractional index | It changes the frozen cell, every SDK and the upgrade from 0.1 |
| Place a late item by the orders of later ops too, and move nothing else | If y was placed without a reordering that its author had seen, it is y that is wrong |
| Play all later placements again, in their first order | Two people add on either side of an item that never returns. The replay may swap their items, and a third person's item between the two then has no right place |
| **Keep each author's order, and mend the list to meet it** | Chosen. It states the goal, and not a way to it, so the order of arrival does not matter |

[The specification](../spec/arrays.md#5-resolving-a-write) has the rule. An op that places one item stores up to 33 ids, twice, among its record's claims. Nothing is added to the log or to devices, and a tick does none of this work.

`TestEditsMayReturnFromARestoreInAnyOrder` plays 16 changes to one list, and lets four devices return in a random order.

| | Histories that end in a wrong order |
|---|---|
| Before | 161 of 200 |
| Meeting only the wishes that name an item of the late op | 8 of 2,000 |
| Meeting every wish after a late op | 0 of 2,000 |

## What I got wrong

- **I always moved the second item of a pair down.** That dragged along items which nobody had touched, in 8 of 1,500 histories of the laws. The side that disturbs less now moves.
- **I trusted "had seen" for an author's own ops.** A device counts as having seen its earlier edit even if that was rejected, so her later wishes overruled her retry. An op now knows a placement only if it is also the later.
- **A claim on a place named one item.** When two neighbours swap, either may be the one that moved. So a returning `keep` could undo a newer swap by moving the other, and met no claim.
  A reordering now also ends when all that it had passed is back on the other side.

## A rule that went

The winner of a plain list used to place all of its items again. That sent any item which it rightly left alone, such as its own author's later one, to the front. It now places only those that its rivals had moved.

## A wish that is not met is a conflict

About one history of the laws in 5,000 still ended in an order that nobody had asked for, and nobody was told. In most, wishes contradicted each other, or an author's screen had another order than the server.
No better mending can meet them all. So the mending stays as it is, and one comparison after it sets the result against the wishes.

That comparison also found a plain fault that no law had asked about. Bo drags Seal to the end, Ana swaps Valve and Seal, and Bo syncs first. Her swap did nothing, in silence.

| What counts as a miss | Result |
|---|---|
| Any pair of an author's list that the result lacks | Not built. An addition would conflict with every move of a neighbour |
| A reordering that passes nothing, or a pair that the mending reverses, unless a later wish has that pair the other way | A needless conflict in 12 of 240 histories of the test of restores. The later author's list often lacks one item of the pair, since she had removed it |
| The same, unless somebody who knew of the wish has since reordered either item | 28 of 2,000 |
| And only if the pair was not already false before the op | Chosen. Seed 409827 of the laws had a conflict over a list that had not changed |

The needless conflicts that were traced come while other edits have yet to return from a restore. The server cannot know that they will, so it tells the author, and the conflict stays open once the order has come right.
To close it then would take a record of which pairs each conflict is about. Half of that test's histories reorder one short list five times in 16 edits, which is far more than ordinary use does.

One seed had another cause. A `keep` had added a step at the end, since a stray does not know its place, and the retry of the real addition left it there. The retry now places it.

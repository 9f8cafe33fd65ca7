# Why patching did not converge

## The problem

Release 0.1 kept its promises under crashes and partitions, and broke the main one in ordinary use. With no fault at all, crews that ticked, reworded and added
checklist items on mixed versions met 30 to 50 silent errors in 10,000 saves. We had been fixing such bugs one at a time, each with a test and a review.

| After each round of fixes | First | Second | Third | Fourth |
|---|---|---|---|---|
| Open bugs | 23 | 50 | 57 | 79 |

About 800 bugs were fixed on the way, and [each has an entry](bugs/README.md). Several of the last 79 were caused by that day's fixes, and two fixes were undone because their reviewers broke them.
The code grew with the list: `model/lens` reached 18,300 lines, its TypeScript twin 8,800, `internal/shard/space` 20,900, and the specification of lenses 134 KB.

## What we had believed

We thought that the list was long because we were looking harder, and that it would shrink once the reviews ran out of ideas. It would have, if the bugs had been independent mistakes.
They were not. Sorted by cause, nearly all fall under three decisions.

1. **The system worked out afterwards what had been meant.** An item had no identity, so a late tick was matched to an item by likeness. A record was its id, so a late edit was matched to a
   record by comparing positions, epochs and tags. About 44% of the entries are of the second kind. A guess has wrong cases by nature, and each fix traded one wrong case for another.
   The protocol shows the result: an op's list of "edits that it follows" had come to hold four other things, and its record's "identity" had eight kinds of hint.
2. **Every reader repeated every merge.** A contested write was stored with its base, and merged again at each read, in Go and in TypeScript. So a merge could use only one record's cells, could not be
   corrected without upgrading every tablet at once, and cost more with each racing write. A tablet with 2,000 racing edits to one array spent two to three minutes of CPU.
3. **The checkers restated the specification.** Of the reference model's last 131 commits, 98 also changed the code that it checked. It found slips, and could not find a wrong rule.

## The options

| | For | Against |
|---|---|---|
| Go on patching | Nothing to migrate | The table above |
| Narrow the product: no arrays of objects, no moves | Removes most guesses | Those are what the example app and real apps' migrations use |
| A CRDT for each field | Merges without a leader | Lenses would have to commute with its operations, and a wrong lens could not be amended. Every device still holds the merge |
| **Rebuild the core** | Removes the three causes | One last upgrade of nodes and devices together |

We did not build the second or the third. They were rejected by argument.

## What replaced the three decisions

1. Identity is fixed at creation: an item has a hidden id, a record an address, and an op a key. Where a device must still guess, it says so, and a guess that matters is a conflict.
2. The shard's leader merges once, and logs plain cells. Devices hold no merging code.
3. The check that decides is a black box, which judges by what each user meant.

The rule that we took from this is that a second special case in one place means that the rule there is wrong.

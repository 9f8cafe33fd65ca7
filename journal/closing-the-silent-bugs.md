# Closing the silent bugs of the second core

[Patching did not converge](why-patching-failed.md) on the first core. Does it on the second? At `a8160ce2`, 21 listed bugs lost a change or showed a wrong one in silence, and no work on speed could begin until none was left.

## What happened

The 21 were gone, or shown to be a checker's mistakes, well before the list was empty. Every fix was followed by runs on new seeds, and those found more silent bugs than had been listed.
The list was first empty at `5388c17e`.

| Check                              | Before                                    | After                                                                      |
| ---------------------------------- | ----------------------------------------- | -------------------------------------------------------------------------- |
| Ordinary use, 200,960 saves        | 7 errors at `9158c94a`                    | 3 at `d56ad045`, of which two were orders of items. All three were fixed   |
| The resolver's law of a lifecycle  | 14 of 1,500 seeds, with that of any schema | 1 of 9,000, a needless conflict. Two fixes had come from those seeds       |
| The laws of arrays                 | About one history in 5,000                | 18 of 50,000 under a changed judge, and none of 2,500 after their fixes    |

So the rate falls, but **an empty list does not mean that no silent bug is left.** It means that the last runs' findings have been fixed. [The independent check](independent-check-of-the-second-core.md) has the runs since.

## Where the bugs were

Most of the late ones needed a restore, and often a `keep` or a retry as well. Edits return from a restore in any order, and the result should be as if they had come in their first order.
Each kind of merge must get that right separately: scalars, words, members, items, their order, deletes and settlements. That is the part of the design that is still patched case by case, and where we expect the next bug.

## Which fixes held

The fixes that closed several bugs at once all had somebody say what had been guessed, or checked a result in place of the steps to it.

| The guess or the patches                                      | What replaced them                                                        |
| ------------------------------------------------------------- | ------------------------------------------------------------------------- |
| A device froze its sums, since a copy might hold its addition | [A record lists the edits that it holds](what-a-copy-holds.md)            |
| A `keep` named its fields, and then its items' fields too     | [It carries a digest of the conflict](digest-of-a-conflict.md)            |
| A create's side of a partition was told from its fields       | The create names its side                                                 |
| Each way of placing an item had to notice its own failure     | [One last comparison reports an order that was not met](order-of-items.md) |

## What we got wrong

- **We blamed the product or the checker too soon, in both directions.** One of the two "lost removals" at `9158c94a` was the judge's mistake. Seed 27559 of the resolver's laws looked like the judge's, and was the product's.
- **Whoever fixes a bug loosens its judge.** Nearly every second reading found a changed rule that excused too much. In one, a planted server that refused every plain reordering failed 1 seed of 40, and 28 once the rule was tightened. The pages named `changed-*` have them all.
- **We raised a limit and called that a fix.** A record listed 8 of a device's launches, and then 32, before the limit went.

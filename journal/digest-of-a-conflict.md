# The digest of a conflict

## The problem

A conflict is named by its two ops. After a restore, edits return in another order, and the same two ops can differ in more: Bo's remark had lost to Cy's, and now loses to Ana's, beside his text.
His `keep` returned too, and wrote the remark over Ana's although he had never seen that choice. A `keep` of the winner dropped it just as silently. An amendment can widen a conflict in the same way.

## Options

| Option | Result |
|---|---|
| Name the slots that were shown, and settle only those (`f7327dc6`) | It missed the fields of an item. |
| Name the fields of items too (`244de694`, `d601a7fe`) | It took two tags and the same logic in two languages. It missed nested items, the parts of a split text, programs and amendments. |
| A hash of both sides' values | Not built. It would stay in logs, notices and queues after an erasure, and a short value can be guessed from it. |
| A digest of where the sides differ, and by how many words or members | Chosen. The leader sets it when it opens the conflict, every settlement sends it back, and one comparison decides. |

The first plan was to work the digest out whenever a conflict is encoded. An erasure would then have changed it on the server alone, and no device could have settled that conflict. So it is stored.
It was also a wrong guess that the server can always supply it: the log leaves out plain overwrites, and devices work them out. So the digest is a sum, and such a slot adds only a hash of its number, which takes three lines in the SDK.

With the comparison turned off, the stories in [the tests](../model/resolve/array/returning_keeps_test.go) fail.

## What it costs

- A stored conflict grows by up to 7 bytes, and a settlement by up to 5. The time to compute a digest was not measured.
- A conflict that has shrunk is asked about again too, and a keep no longer applies in part.
- About one pair of conflicts in 2³² has the same digest by chance. That matters only between two forms of one conflict.

## Digests that collided

We had accepted that two conflicts which differ by the same numbers of other words have one digest. A random search over four devices, before and after a restore, found that this matters.
Di's `keep` was shown the word "the", and brought back "seal". Another was shown a winner with one extra item, and removed a colleague's different one. `TestAKeepThatReturnsIsRejectedIfItsConflictIsOverSomethingElse` has both.

The second was an omission: only the lost side's items were named. The winner's now are too. For the first, only the last of these was built.

| Option | Why it lost or won |
|---|---|
| The words' lengths, or a few bits of their hash | Collisions are only rarer, and some of an erased value stays |
| A hash with a secret key | Whoever has the cluster's disks could still guess an erased value |
| The words' places in the two ops, or the ops that came between | Both need the history, so a trim would change the digest, and a repair would open a settled conflict |
| **The epoch, for a merged text, a set or a whole array** | It is exact across restores, and says nothing of any value |

So if a restore loses such a conflict, its `keep` is rejected and the user is asked again, even if nothing differs. An amendment keeps the epoch, and still goes by places and counts. We have not searched for collisions there.

## A changed expectation

`TestAKeepThatReturnsWritesOnlyTheFieldsThatItsConflictHad` expected Bo's address beside Ana's status, with the conflict open. It is now `TestAKeepThatReturnsIsRejectedIfItsConflictHasGainedAField`,
and expects both of Ana's values, a `conflict_closed` rejection and the open conflict, since a settlement is now all or nothing. A second keep still gives both of Bo's values.

## Second reading

A model that did not write the change found the new expectation as strict. It fixes both fields at each of the three stages, and now the verdict too. The test fails with the comparison turned off.

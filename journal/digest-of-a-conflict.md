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
- Two conflicts that differ at the same places, by the same numbers of other words, have the same digest. So do about one in 2³² of all other pairs.

## A changed expectation

`TestAKeepThatReturnsWritesOnlyTheFieldsThatItsConflictHad` expected Bo's address beside Ana's status, with the conflict open. It is now `TestAKeepThatReturnsIsRejectedIfItsConflictHasGainedAField`,
and expects both of Ana's values, a `conflict_closed` rejection and the open conflict, since a settlement is now all or nothing. A second keep still gives both of Bo's values.

## Second reading

A model that did not write the change found the new expectation as strict. It fixes both fields at each of the three stages, and now the verdict too. The test fails with the comparison turned off.

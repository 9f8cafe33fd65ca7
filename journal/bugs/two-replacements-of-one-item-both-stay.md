# Two replacements of one item of a list both stay, and nobody is told

**Found** by an independent test of the clients, by a model.

**Symptom.** Two old apps corrected the street of an address whose lines had become a list. It ended with both streets, one of them after the postcode.

**Cause.** An item of a list of plain values has no id, so each correction was a removal and an addition, and those merge.

**Fix.** The merge is unsure if both sides have put something in place of the same item. It still has both, and the conflict offers the first writer's list.

**Test.** The group about the lines of an address in [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml).

**Cost.** Two people who each remove one item and add another at that place have a conflict, although they may not have meant a replacement.

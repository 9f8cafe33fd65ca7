# A write to a part silently undoes a merge of the whole

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** Ana took Olga out of the list [Olga, Pete]. Bo, offline on a version that shows only the first, replaced Olga with Bert. Pete was gone with no conflict. In the same way a write to the city destroyed the street of a text that merges.

**Cause.** A merge leaves a claim on a share of the whole, and none on the parts that it alters. So the write clashed, but ended no claim.

**Fix.** A clash in a part that has no other loser is reported to the last unseen merge. To have merges claim the parts would name the loser more exactly, but the claims that release 0.4 has stored in checkpoints would lack those, and so a race across the upgrade would still be silent.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), fifth group.

**Cost.** None.

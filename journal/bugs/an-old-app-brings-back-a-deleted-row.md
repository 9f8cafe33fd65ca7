# An old app's text brings back a deleted row

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** A `convert` made rows of a text. Ana deleted one, and Bo, offline, added to the text in a spelling that the lens does not give back. The row returned with no conflict.

**Cause.** Such a write counts as one value, and its items were matched only with the present ones. The deleted row looked like an addition.

**Fix.** The new items are also matched with those whose removal the author had not seen, at any depth, and each remover gets a conflict whose lost side lacks the item. The ids and the claims stay as they were, since claims are derived again from steps that earlier releases have logged.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), sixth group.

**Cost.** A pass over the field's removed items for each such write.

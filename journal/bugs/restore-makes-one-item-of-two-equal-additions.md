# After a restore, two equal items that were added in turn became one

**Found by** an independent test of restores.

**How it showed.** Ana added a "Seal" to a set of items, and Bo saw it and added a second. After a restore Bo returned first, and one of the two was gone, with no conflict.

**Cause.** Ana had not seen Bo's item, so hers was taken for its twin. Nothing asked whether Bo had seen hers.

**Fix.** A late op's item is no twin of one whose author had seen that op.

**Test.** The story "Equal items are added in turn" in `spec/vectors/lenses/items.yaml`.

**Cost.** None.

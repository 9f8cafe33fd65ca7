# An item that was removed and put back after a relaunch lost its photo in silence

**This fix has been replaced.** [The removal itself is now the conflict](../removals-of-hidden-values.md).

**Found by** a review of the fixes to forms, and again by the random test of saves.

**How it showed.** Ana's version shows no photos. She removed Seal, relaunched, and added it again. The photo was gone. The random test showed the same within one launch, if a copy came back in another place or through a draft.

**Cause.** Only a whole earlier array was recognised, and only from memory.

**Fix.** A write that adds an item looks for a removal with the same texts among the device's pending and lately applied edits. It lists that item as a guess, which is a conflict if the item had hidden values, and a keep brings it back. To revive the item was rejected by reasoning: next month's new check of the same name would get the old photo.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js), the Go client's [hidden_values_test.go](../../client/hidden_values_test.go) and [meaning.test.ts](../../js/client/test/meaning.test.ts).

**Cost.** An addition to an array that has a lens reads the end of the device's history. At first that went back only a week and 64 ops, [which lost photos too](item-cut-and-pasted-loses-its-photo.md). A leader of release 0.2 ignores the guess.

# A held edit removed what its author had put back, and lost words that she had kept

**How it showed.** Offline, a technician removed a part, a tag or a word, and then put it back. The first edit was held. Once the rule had been mended it was applied, and the piece went with no conflict.
It likewise undid a later change to a field of an item. In a text it did worse: to delete "not" from an old sentence turned the held "Do not start." into "Do start.", and to take back a new line took the word before it too.
Of a paragraph that was taken back, all but 32 words returned. So did an item that the next version of the app had removed.

**Cause.** The shard [noted only what later writes removed](held-item-returns-after-removal.md), at most 32 pieces for each, and in one version's field. It knew a word by its letters alone, and cut a text only at spaces.

**Fix.** The shard notes what a later write adds, removes or changes, at any depth and in every version that has the items. The held edit leaves out just the changes that those overrule.
Equal pieces are numbered, a word is also known by its neighbours, and words count only until the device has seen the rejection. A write that empties an array on top of the held edit no longer drops all of that edit.
One edit may leave 16,384 marks. Beyond that the held edit is not applied, but kept with a reason.

**Test.** `TestAHeldEditUndoesNoLaterChangeOfItsDevice` and the rest of `internal/shard/space/overruled_test.go`, one of which plays random backlogs.

**Cost.** More marks while a device has had an edit to the record held, and their names have changed.

**Review.** The test fails if overruled pieces are not left out. Eleven more backlogs were tried on the shard: equal items, a piece that goes and returns twice, a cleared set, nested maps, JSON that changes its kind, and texts in Japanese or cleared and typed again.
Nine ended as the device had last written them. Two texts did not, though no word was lost: "a b c", held as "c b a" and then put back, ended as "c a b", and "Seal worn", held as empty and then typed as "Seal", gained a leading space.
Both write the same words again before the verdict, which the README's known issues already list for held texts. They were not pursued.

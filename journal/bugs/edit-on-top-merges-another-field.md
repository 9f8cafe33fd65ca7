# An addition gave another result if its device had an edit on its way

**How it showed.** `TestLaws` failed about once in a thousand histories. A new app added to a sum that a lens makes from a text, and had missed nobody's write. If an earlier edit of its own had no verdict yet, older versions read a blend of the old text and the new.

**Cause.** Such a write is merged, in case the earlier edit is rejected. It was merged in every slot that it sets. Where a lens does not give back what it was given, the fold took the difference for an unseen change.

**Fix.** A write that is only on top contests its own slot alone, unless it adds to finer units or writes items with ids.

**Test.** `TestAnEditOnTopThatHasMissedNothingMergesNoOtherField` in `model/lens/ontop_test.go`. The law also compared what lies beyond a lens over items, which section 8.8 of the specification lets differ in a contest. For a write that only feeds such a lens, it now compares the written field. Nor does it demand exact figures of a sum that is added to an earlier one and may round. The laws' own log also kept two equal cells of one edit after one had been absorbed.

**Cost.** Such cells name fewer slots.

**Review.** With the fix taken out of Go, the test fails. We tried nothing more.

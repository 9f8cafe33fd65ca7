# A removed price was served beside a formula that was hidden from some, and a new item could search for one

**Found by** an independent test of the fix for hidden fields, by a model.

**How it showed.** Rules that hid `large` from all but staff served staff the removed `price`. With `after.cost <= parent.price`, and both hidden, ten creates gave the price.

**Cause.** A new hiding took over an old one's slots whatever its `unless`. A hidden input was taken for one that she cannot choose, but she writes the hidden fields of a new record.

**Fix.** Only a hiding for the same users takes over. In a rule on creates, any value of the new record counts as chosen beside a hidden field of its parent.

**Test.** `TestWhatHasBeenHiddenStaysHidden` in `model/rules`, and `TestAFileThatIsUnclearOrGivesAwayWhatItHidesIsRefusedWithItsLine` in `model/schema/migration`.

**Cost.** Nothing.

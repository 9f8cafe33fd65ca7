# A new field of a hidden object was served, and so was a list that replaced a hidden field

**Found by** an independent test of scopes, by a model.

**How it showed.** The rules hid `billing`, and technicians got the later `billing.margin`. When a list of charges replaced a hidden price, they got every amount.

**Cause.** An object was turned into its slots when the rules were published. The guess at a replacement took in only the collection's own table.

**Fix.** An object all of whose fields are hidden is hidden in every version, as an erasure of it would be. That needs no path in the stored rules, so it holds for those of 0.4. The guess takes in lists, and new tables below the collection.

**Test.** `TestWhatHasBeenHiddenStaysHidden` in `model/rules`.

**Cost.** A device still learns how many entries such a list has.

# A hidden field that starts from others was computed on the device

**Found by** an independent test of scopes, by a model.

**How it showed.** Version 2 replaced `price` by `price_cents`, with `from: price * 100`. The operator hid `price_cents`, and every tablet showed it.

**Cause.** A field that follows a formula has no cell to withhold, and what is hidden was followed only from inputs to results.

**Fix.** A hidden formula none of whose inputs is hidden has them hidden too. `rules publish` refuses the file if it is able to name those inputs, since the operator should choose which. [The design](../hidden-stays-hidden.md) has the options.

**Test.** `TestWhatHasBeenHiddenStaysHidden` in `model/rules`. `TestAFileThatIsUnclearOrGivesAwayWhatItHidesIsRefusedWithItsLine` in `model/schema/migration`.

**Cost.** Stored rules of that kind now hide the inputs.

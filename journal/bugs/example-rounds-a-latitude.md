# The example app rounded a latitude, and refused a priority in a programmer's words

**Found by** an independent test of the screens, in a browser.

**How it showed.** The latitude 54.123456 showed as 54.12. A priority of 2.5 got "must be a whole number of at most 2^53 - 1".

**Cause.** Every number was rounded as a converted pressure is, and the form left whole numbers for the SDK to check.

**Fix.** Only a figure with a unit is rounded. The priority's field makes its own objection.

**Test.** `examples/test/wording.test.ts`, which failed without the fix.

**Cost.** None.

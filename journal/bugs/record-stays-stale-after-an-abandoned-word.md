# A record stayed stale after an input method's word was abandoned

**Found by** an independent test of devices.

**How it showed.** While a word was being composed, the app showed the next job in the same input. The first job then showed none of its colleagues' changes, although the device was synced.

**Cause.** Chromium drops a composition with no event when a script sets the input's value.

**Fix.** While a word is being composed, the provider checks ten times a second that the input still has what was typed, and can be typed in.

**Test.** [typing.test.tsx](../../js/react/test/typing.test.tsx).

**Cost.** None.

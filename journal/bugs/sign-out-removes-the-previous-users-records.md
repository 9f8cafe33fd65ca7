# A sign-out removed the previous user's records

**Found by** an independent test of the fixes.

**How it showed.** Ana signed out in one tab, and Bo worked in another. A sign-out with `remove` in the first, while it awaited a token, deleted Ana's copy and left Bo signed in.

**Cause.** By reading, commit `20d224e6` preferred the tab's last user to the device's.

**Fix.** That commit was undone, since it deleted the wrong person's records. Preferring the device's user while a token is awaited was not tried.

**Test.** None.

**Cost.** The bugs of [the waiting tab](sign-out-misses-a-tab-that-awaits-its-token.md) and [the empty token](sign-out-removes-nothing-after-an-empty-token.md) are open again.

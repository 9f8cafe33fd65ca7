# A sign-out removed nothing after an empty token

**Found by** an independent test of the fixes.

**How it showed.** `signOut({remove: true})` resolved, and left the last user's records hidden on the device.

**Cause.** By reading, it falls back on the last user only while a token function has yet to answer.

**Fix.** A tab with no user ends the turn of the device's last one. A first fix went by the tab's last user, which could leave the present one signed in, and was undone.

**Test.** In `js/client/test/users.test.ts`.

**Cost.** None.

# `migrate review` left out a misled edit that returned after a restore

**Found by** an independent test of the operator's tools.

**How it showed.** Ana typed a depth under a wrong lens. The operator restored and amended, her edit returned, and the review printed "0 edits to review".

**Cause.** Her cursor was a position in the lost history, and was compared with that of the amendment in the new one.

**Fix.** An edit whose cursor is of another epoch may not have seen the amendment, and is listed.

**Test.** `lab/bugs/review-after-a-restore.test.js`, which failed without the fix.

**Cost.** The review also lists such an edit if its device did have the amendment.

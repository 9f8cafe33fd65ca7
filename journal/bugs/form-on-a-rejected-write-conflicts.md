# A form that showed a rejected write conflicted with its author's earlier one

**How it showed.** Ana wrote a note. After a relaunch she wrote another, and opened a form that showed it. That edit was rejected. She
saved the form with a third note, and was told of a conflict with her first.

**Cause.** A form takes back the writes to a field until it reads as it was shown. A rejected value is in no write, so all of them
counted as unseen.

**Fix.** The form stops at a write which a rejected edit with the shown value had seen or followed. [A second fix](form-conflicts-after-a-dismissed-rejection.md)
covers a rejection that has been dismissed, and fields that merge.

**Test.** "a form that showed a rejected write does not conflict with the … one that it covered" in `js/client/test/forms.test.ts`.

**Cost.** None.

**Review.** The tests passed without this fix, since the second one covers the author's own writes. A new test has a colleague's write under the
rejected one, and fails without it. The fix also [trusted the clock](form-trusts-the-clock.md), which is mended.

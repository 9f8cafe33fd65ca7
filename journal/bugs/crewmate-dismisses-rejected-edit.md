# A crewmate could delete a rejected edit from somebody's device

**How it showed.** Mallory pushed an edit with Ana's device id, under the launch of held edits. Ana's device dropped its only copy of a rejected edit.

**Cause.** The gateway accepted that launch. The SDK took any such change for its own held edit, applied at last.

**Fix.** The gateway refuses the launch. The SDK also requires the edit's own subject, and that the edit was held.

**Test.** "an edit that is %s, applied again by '%s', leaves %i" in `js/client/test/sync.test.ts`.

**Cost.** None.

**Review.** The SDK's test fails if the subject is not compared, and the gateway's if it takes that launch. Both original cases pass. No variant was tried.

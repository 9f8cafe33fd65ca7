# A form that was open across an amendment conflicted with the write that it showed

**How it showed.** The promise check found it. A form showed 500, an amendment made that 50, and saving 70 conflicted with the write that
both came from.

**Cause.** A form takes back writes until the field reads as it was shown, and under the new lens it never did.

**Fix.** It also reads the field through the lenses from before each amendment or rollback. A field with a merge rule is left to merge, as
before.

**Test.** "a form that is open across an amendment has no conflict with the write that it showed" in `js/client/test/forms.test.ts`.

**Cost.** None.

**Review.** The test fails without the fix. But the fix [hid a real conflict](old-lens-hides-a-forms-conflict.md) when an old lens read a later
write as the shown value. That is mended.

# The example's form did not mark a value that it could not show

**Found by** a test of the example app in Chromium, by a model.

**How it showed.** A tablet on version 6 showed an empty latitude for a colleague's location "by the gate", and its user typed over it.

**Cause.** The app never asked for `untranslated`.

**Fix.** The form says what each such field holds in another version.

**Test.** "a form marks a value that its version cannot show" in `examples/test/cards.test.ts`.

**Cost.** None.

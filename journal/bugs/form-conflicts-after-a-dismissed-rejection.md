# A form that showed a rejected edit still conflicted with its author

**How it showed.** Ana wrote a note, and after a relaunch another, which a form showed. That edit was rejected and dismissed. Saving the
form conflicted with her first note. In a field that a lens introduces it did so with no dismissal.

**Cause.** [The first fix](form-on-a-rejected-write-conflicts.md) needed the rejected value, and left out every field that may merge.

**Fix.** If the device has made a rejected edit to a field since its own write, the form's change is on top of that write, as it would be if
the rejected edit were still pending. So a sum or a text still merges. A dismissed edit leaves its number and the fields that it wrote, but no
values.

**Test.** "a form that showed a rejected write does not conflict with its author (…)" in `js/client/test/forms.test.ts`, for a plain field,
a text, a sum and a field that a lens introduces.

**Cost.** Format: the last 1,000 dismissals take a little more room.

**Review.** Five variants of the test fail without the fix. With the clock put back, it [went wrong in both
directions](form-trusts-the-clock.md). That is mended.

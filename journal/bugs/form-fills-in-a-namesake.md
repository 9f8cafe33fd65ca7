# A form filled in another record that had taken the id, and nobody was told

**How it showed.** In the review of [an earlier fix](form-overwrites-a-namesake.md). Ana had a form open on a job, which moved away, and the office created another with its id. She saved a value in a field that the second job had left empty. It went to the second job, with no conflict.

**Cause.** A form was compared with whichever record had the id, and only by its values.

**Fix.** The SDK remembers when the record of each object that it hands out was created. If the record with that id has been created since, the save fails with `record_missing`, as it does if there is none, and the app still has the form.
[A later fix covers more cases](copied-form-reaches-a-namesake.md).

**Test.** "a form is not saved on a namesake, but is on a job that has come back" in `js/client/test/moves.test.ts`.

**Cost.** One entry in a weak map for each document that is read. We did not measure it.

**Review.** Its test fails without the check. From reading it, the check also passed over a namesake whose create was the author's own and still pending, and a restore turned it off on that device for good. [The check by identity](copied-form-reaches-a-namesake.md) has replaced it, and has a test of the first. That replacement is the reviewer's, and has not been reviewed.

# An erasure empties a rejected edit to an item that was given on in a later space

**How it showed.** A job with a photo moved to another space, and there gave the photo to a second job. The first space kept an HTTP edit to the photo, which had been rejected before it could be tied to a record. The first job was erased, and that edit lost its values, though the photo lives on.

**Cause.** An earlier space [spares an item](erasure-takes-edit-to-given-item.md) only if it knows that another record has it.

**Fix.** None yet. We built a trial in which the erasure told the earlier spaces which items had been given on. It kept this edit, and in 150 random stories the edits that were wrongly emptied fell from 17 to 3.
But the second job had never been in the first space, so its own erasure did not go there. That answered 200 and left the edit's values, which breaks P18 and is worse, so we did not keep the trial.
A fix must have an erasure follow each item, as well as each record, to all the spaces that it has been in, and go on with that after a failure.

**Test.** `TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnInALaterSpace` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** None yet.

# A pending edit vanished from a record when that moved on

**How it showed.** In `fleet faults --moves` with seed 7302. A device sent an edit to a space that did not yet have the job. The job arrived and showed the edit. When it moved on, the edit was gone from the screen until it had been applied.

**Cause.** As a record leaves a space, the device notes the edits that it did not show there, and takes the record to hold those. Nothing took the note back.

**Fix.** If a record leaves a space that shows such an edit, both clients withhold it in the next until a barrier has settled the matter.
To take the note back was tried first, but one feed may lag another, and the random tests then showed an addition twice.

**Test.** `TestAnEditThatHasBeenShownStaysOnARecordThatMovesOn` in `client/moving_view_test.go`, and "an edit that has been shown stays on a job that moves on" in `js/client/test/moves.test.ts`.

**Cost.** Such a record shows a round trip later, and not at all while its spaces cannot answer.

**Review.** The Go test fails without the fix. We then moved the job six more times, in pairs, also through a space that the device does not follow. The edit showed after each pair. We tried only the Go client.

# A device showed its own write on top of later ones

**How it showed.** In `fleet faults --moves` with seed 7411. A pending edit wrote to two jobs. One left, and the other had just come back. The space applied the second part and forwarded the first.
Until the verdict came, the device showed its write to the second job over those that colleagues had made since.

**Cause.** The device had noted that the op is shown on a record which has arrived. It dropped that note when the space logged the whole edit, or logged it as forwarded from elsewhere, but not when the space passed on a part.

**Fix.** Both clients drop the note for each op that a space logs and does not pass on.

**Test.** `TestThePartOfAnEditThatStaysAtHomeDoesNotCoverLaterWrites` in `client/moving_view_test.go`, and "the part of an edit that stays at home …" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** The Go test fails without the fix. We then let the forwarded part arrive, and moved the job away and back after a further write. The later write stayed on show. We tried only the Go client.

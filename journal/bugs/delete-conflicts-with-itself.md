# A delete conflicted with the device's own edit to a child

**How it showed.** Ana edited a photo, its job moved, and she deleted the job in the new space. She was told of a conflict with
herself.

**Cause.** A delete named the queued edits to other spaces only if they touched the record itself.

**Fix.** It names the last edit of each launch that is shown in its space. The Go client did so already.

**Test.** "a delete does not conflict with the device's own photo…" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** If a delete does not name the edits that have arrived from another space, the test finds the conflict.

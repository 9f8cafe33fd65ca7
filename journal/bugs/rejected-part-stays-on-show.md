# The Go client shows the rejected part of an edit after its verdict

**How it showed.** In `fleet faults --moves --nodes 3 --faults 12 --rate 600` with seed 8812. One edit changed two jobs, of which one had moved and been deleted, so the verdict was `partly_applied`.
The device's feed was behind its verdicts. It listed the op on that job as rejected, and 78 ms later still showed the postcode that the op had set.

**Cause.** A partly applied edit stays in the queue until the server's cells hold its other ops, and `Space.view` applies all of a queued edit. Only `Edit.Ops` looks at `entry.Parts`.
The SDK takes the rejected ops out of the queued edit, in `rejectParts`.

**Fix.** The overlay leaves out the ops that were rejected, both in the edit's own space and where it is shown on a record that has moved.

**Test.** `TestTheRejectedPartOfAnEditIsNotShownAfterItsVerdict` in `client/restore_test.go`.

**Cost.** None.

**Review.** Its test fails with the fix undone. By reading, the rejected ops are found by their records and not by their places in the edit, so the part that is shown in another space loses the right ones. No new case was run.

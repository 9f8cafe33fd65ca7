# An edit that missed a covered write conflicted with its own author

**How it showed.** In `fleet faults` with the long faults and seed 8454, two devices each told of a conflict between two of their own edits, from different launches. The later one had been made with the earlier on the screen. No value was lost.

**Cause.** Such an edit [claims the log only up to the covered write](covered-write-is-overwritten.md), and so has to name the device's own writes that came after it. It missed two kinds.
One is a write that a colleague's has since merged with, so that no cell bears its stamp. The other, in the Go client, is a write that had left the queue before the covering edit was made, if that edit's own `seen` was lowered too.

**Fix.** Both clients also name their own writes among a cell's earlier stamps and shares. In the Go client an edit inherits the launches that were ahead of the pending edits before it.

**Test.** `TestAWriteThatReplacesACoveredOneDoesNotConflictWithAnEarlierLaunch` in `client/relaunch_test.go`, and "nor with a write of an earlier launch that a colleague has merged with" in `js/client/test/covered.test.ts`.
They were written from the run's history, which does not record all that an op follows, so that these were its causes is inferred.

**Cost.** A few more entries in the `follows` of such an edit.

**Review.** Each half of the Go fix was taken out, and the test failed for each. Seed 8454 was run again, with 1,161,139 edits, and no device told of a conflict with itself. That run failed for [another bug](second-write-hides-a-lost-word.md). The SDK's half was only read.

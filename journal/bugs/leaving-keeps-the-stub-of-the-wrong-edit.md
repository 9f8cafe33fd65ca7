# A tablet that left a space kept no stub of its last edit, or that of an earlier one

**Found by** an independent test of the operator's tools, by a model. It is a hole in [an earlier fix](restore-loses-the-edits-of-a-space-that-was-left.md).

**How it showed.** An offline edit followed a job that had moved. The app disconnected once it was synced, and left the space. A restore lost the edit, and nothing listed it. With a later edit besides, 6 of 10 tablets listed the earlier one.

**Cause.** Such an edit lingers in the queue after it is applied. `leave` looked only at the history, and took the last edit to enter that. The Go client took the last to enter too.

**Fix.** The stub is of the edit that was made last, from among the history and the edits that leave the queue with the space.

**Tests.** `js/client/test/dropped-history.test.ts`, and `TestLeavingKeepsAStubOfTheLastEditThatEachUserMade` in `client`.

**Cost.** None.

# A valid HTTP edit to the items of a moved record is rejected as `invalid`

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a second reading of the grounds for rejection. One HTTP edit changes an item of a job that has left the space, and one of a job that has left and come back. It is rejected as `invalid`, with the advice to send two edits.
So is an edit that changes an item of a job that has left, if a rule cannot judge its other op. That one should have been held.

**Cause.** An op on an item is translated into a write of its whole array, which the node fetches from the record's new space. The old space's readers may not see that array, so the old space must neither log nor hold it.
It cannot tell which of an edit's arrays were fetched, and so refuses any of a record that has ever left (`keepsFetched` in `internal/shard/space/forward.go`).

**Fix.** None yet. For the first case, the node could say which ops it has fetched. For the second, the space would have to hold the edit as it was sent, and translate it again later.

**Test.** The second and third tests in `lab/bugs/valid-edit-is-rejected.test.js` are expected to fail.

**Cost.** None.

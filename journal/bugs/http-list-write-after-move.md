# An HTTP write of a list, or of an array's item, went wrong after its record had moved

**How it showed.** After a job had moved, setting its `lead` was applied and changed nothing, and its tags were appended instead of replaced. An edit of an array's item was rejected as `record_missing`.

**Cause.** Such an edit is translated against the records, and the old space no longer had them. It took each list for empty.

**Fix.** The old space says where the records went, if it would forward this subject's edit. The node fetches them, and the old space translates the edit against those. Items that were added since the move count as unseen. If the old space then rejects the edit, it keeps only what the caller sent, so that nothing of the new space shows there.

**Test.** "they follow a record through two moves", "so do the edits of an array's items" and "the old space learns nothing of the new one" in `internal/edge/api/lower_test.go`.

**Cost.** A new read between nodes, and a few more round trips for such an edit, which also waits for the new space's shard.

**Review.** A second reader sent five dependent edits in one request to a record that had moved twice, with a first item, a whole list and a new item of an array, and more once it had come back. Each did what it would have done without the moves.

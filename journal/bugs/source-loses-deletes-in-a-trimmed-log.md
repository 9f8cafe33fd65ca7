# The source lost deletes once the log was trimmed

**Found by** a review of the code, by a model.

**How it showed.** A deleted visit kept its row, and a deleted job was not listed.

**The cause.** The sweep visited only records that existed.

**The fix.** A comparison also visits the shadows of its space. [Comparing when in doubt](../source-compares-when-in-doubt.md) has the design.

**The test** is `TestDeletesAreWrittenBackThoughTheLogHasBeenTrimmed`.

**The cost.** One more index entry for each row that has no parent.

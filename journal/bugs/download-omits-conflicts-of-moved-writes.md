# A download left out the conflicts of writes that had moved in

**How it showed.** In a random test of five devices that write one split field while its records move. In one of 100 histories, a device lacked twelve conflicts that the server listed, all in one space that it followed, and all of which it had lost.
That history did not repeat, so that this was its cause is inferred.

**Cause.** A download skipped the stored conflicts if the device had never sent an edit to the space. But a record that moves in brings the device's writes along. If somebody then overwrote one unseen,
and the device caught up by a download and not by the log, it was never told. That broke P12. The record's history had the conflict, and so did the other device.

**Fix.** A download skips the conflicts only if, besides, no record has ever moved in or out.

**Test.** `TestADownloadHasTheConflictsOfWritesThatHaveMovedIn` in `internal/shard/space/download_test.go`.

**Cost.** In a space that has had a move, a new device's download also reads the stored conflicts, and brings a small entry for each delete. It always did for a device that had written.

**Review.** Its test fails with the fix undone. We also tried a conflict from before the move, two moves in a row, and a record that left and came back. Each download has the device's conflicts, and lacks them without the fix.
A download after a delete of the record is right too. Every arrival writes the row that the fix looks for. We did not try a move in the middle of a download, an erasure or a restore.

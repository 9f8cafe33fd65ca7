# A space does not always know where the history of a create's author parted from its own

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). A create that is sent after a restore is for the record that has its id, unless its author had seen that one leave. The space tells which by a restore point, and two cases lack the right one.

- A single node starts on an old disk, and nobody orders an unsafe recovery. A create then changes the earlier record that has come back.
- One backup is restored twice. A device reads the first of those histories and goes offline with a create. A colleague creates the same id in the second, whose backup a third restore brings back. The device's create is rejected as `id_taken` and kept, although it would have merged.

**Cause.** An op says how far its author had read, and in which epoch, but a space does not know where each epoch parted from its own history. A node cannot tell an old disk from its own.

**Fix.** None yet. Restore points were built for backups and then for [unsafe recoveries](create-after-a-recovery-changes-a-namesake.md), so `cluster abandon` before the first write closes the first case. A point at every start would close it too, but would turn every restart into the second case.
A create now [says where its history began](positions-of-two-histories-are-compared.md), which closed the commoner forms of the second case, and the rejected edits that had failed the run of restores. Two histories that began at one point still look alike.
The time of the author's cursor would settle both, as it does for HTTP. But only the log has the time at which a record came, and each replica trims its log when it likes, so a decision may not read it. The next step is to keep that time in the record.

**Test.** `TestACreateThatIsSentAfterAStartOnAnOldDiskChangesNoEarlierRecordWithItsID` and `TestACreateMergesWithOneFromAnotherHistoryThatBeganAtTheSameBackup` in `internal/shard/space/known_test.go` are expected to fail.

**Cost.** None.

# A space does not always know where the history of a create's author parted from its own

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). A create that is sent after a restore is for the record that has its id, unless its author had seen that one leave. The space tells which by a restore point, and three cases lack the right one.

- A single node starts on an old disk, and nobody orders an unsafe recovery. A create then changes the earlier record that has come back.
- A device is offline through two restores, the first of which has lost what it had read. A colleague creates the same id between them. The device's create is rejected as `id_taken` and kept, although it would have merged.
- A create from one lost history is applied in a second, where it merges with a record that somebody edits. That is lost too, and only the create is sent again. If its author had read further in the first than the editor in the second, the edit is rejected and kept. The run of restores seemed to show this with seed 9747, as D24. So it did with seed 9050, where the create had been pending all through the second history. Seven of 16 later runs broke D24. We traced one, with seed 9874: the create's author had read to 599 in one history, and the editor to 592 in the next.

**Cause.** An op says how far its author had read, and in which epoch, but a space does not know where each epoch parted from its own history. A node cannot tell an old disk from its own.

**Fix.** None yet. Restore points were built for backups and then for [unsafe recoveries](create-after-a-recovery-changes-a-namesake.md), so `cluster abandon` before the first write closes the first case. A point at every start would close it too, but would turn every restart into the second case.
The time of the author's cursor would settle both, as it does for HTTP. But only the log has the time at which a record came, and each replica trims its log when it likes, so a decision may not read it. The next step is to keep that time in the record.

**Test.** `TestACreateThatIsSentAfterAStartOnAnOldDiskChangesNoEarlierRecordWithItsID`, `TestACreateMergesWithOneThatWasMadeBetweenTwoRestores` and `TestAnEditReachesARecordThatACreateFromAnEarlierLostHistoryHasRemade` in `internal/shard/space/known_test.go` are expected to fail. [A cursor with no time](cursor-with-no-time-reaches-a-namesake.md) and [a space that is being split](split-space-misses-a-restore-point.md) were two more cases, and have entries of their own.

**Cost.** None.

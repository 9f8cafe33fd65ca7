# A row that an import called bad was applied later, over a technician's edit

**How it showed.** A rule could not judge a row, so the import reported it as bad. The row was corrected, imported and edited. When the rule was
improved, the record went back to the bad row's values.

**Cause.** The server held the edit, as it does a device's, and a held create that is released onto a live id is an update.

**Fix.** An import's edits are never held. One that a rule cannot judge is refused with the rule's reason.

**Test.** `import_exact.txtar` in `internal/ops/cli/testdata`.

**Cost.** A batch in the shard's log has one more flag.

**Review.** An `onlyNew` create was sent for a record that had moved. It followed the record and was rejected there as `id_taken`, as it should be.
`TestAnEditThatMayOnlyCreateLeavesARecordThatHasMovedAlone` now guards that.

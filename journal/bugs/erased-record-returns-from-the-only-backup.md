# An erased record returns if only an older backup is left

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** A record was erased after a backup, in a cluster with no file store. It could be read after the restore.

**Cause.** No copy of the erasure survives.

**Fix.** None is possible. A history with the erasure and one without it [leave the same backup](../outliving-a-restore.md#what-no-design-can-do), so a restore does the same in both. The command says up to what time its list is complete, and at a terminal it asks first.

**Test.** [only_backup_test.go](../../internal/ops/backup/only_backup_test.go) checks what the command says.

**Cost.** None so far.

# An edit from before sign-in counts twice across the upgrade

**Found by** an independent test of the fixes.

**How it showed.** Ana sent such an edit to release 0.2, which was then upgraded. The tablet was put back to a backup, Bo signed in, and the edit was applied again.

**Cause.** Release 0.2 does not [note a device's users](restored-tablet-applies-an-edit-twice.md). The clients' search, which covered this case, was removed because it dropped refused edits.

**Fix.** There is none yet. To look for the writer under every subject of the space was considered and not built.

**Test.** [known_test.go](../../internal/shard/decide/known_test.go), which is expected to fail.

**Cost.** None.

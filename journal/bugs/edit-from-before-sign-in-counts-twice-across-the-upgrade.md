# An edit from before sign-in counts twice across the upgrade

**Found by** an independent test of the fixes.

**How it showed.** Ana sent such an edit to release 0.2, which was then upgraded. The tablet was put back to a backup, Bo signed in, and the edit was applied again.

**Cause.** Release 0.2 does not [note a device's users](restored-tablet-applies-an-edit-twice.md). The clients' search, which covered this case, was removed because it dropped refused edits.

**Fix.** The leader [looks for the writer under every subject of the space](restored-tablet-applies-a-userless-edit-twice.md).

**Test.** [inherited_test.go](../../internal/shard/decide/inherited_test.go).

**Cost.** That of the same fix.

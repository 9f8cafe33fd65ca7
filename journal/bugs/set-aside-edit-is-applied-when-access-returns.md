# An edit that was to be set aside was applied when its author's access returned

**Found by** an independent test of recovery.

**How it showed.** Ana's token was made read-only, and the cluster was restored with `--set-aside`. Her returning edit was rejected as `forbidden`, and her device retried it by itself once she could write again.

**Cause.** The lack of access was found first, and a retry no longer counts as an edit that has returned.

**Fix.** Such an edit gets the code `restored`, which neither client retries unasked. The server still keeps nothing of an edit whose author may not write to the space.

**Test.** `TestAnEditIsSetAsideEvenIfItsAuthorMayNotWrite` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** None.

# A restore that was run again ignored `--set-aside` and `--since`

**Found by** an independent test of the operator's tools.

**How it showed.** A restore with `--keep-tokens` was interrupted while it repeated erasures, and was run again with those flags. It said that tokens stayed revoked and that edits were handed back. The revoked token worked, and the bad edit was applied.

**Cause.** By reading, `FinishRestore` dropped both orders once the restore counted as finished.

**Fix.** [A repeated command adds what it knows](set-aside-is-forgotten-by-a-second-restore.md).

**Test.** `TestARestoreThatIsRunAgainObeysItsNewOrder` in `internal/ops/backup/lasting_test.go`.

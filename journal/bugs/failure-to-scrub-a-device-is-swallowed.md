# A device said that it had synced while erased values stayed in its file

**Found by** an independent review of the code.

**How it showed.** With `VACUUM` or `Compact` made to fail, as on a full disk, `synced()` and `Sync` succeeded, and the file still had the erased values.

**Cause.** Both clients dropped the error. The SDK tried again only at the next launch or erasure. The Go client kept the debt in memory, so a relaunch forgot it.

**Fix.** Both store the debt, try again with later commits, and make a last attempt at the end of each sync, whose failure is the sync's. The SDK also notes a debt if the journal keeps a deleted file's bytes. `syncOnce` does not report it.

**Test.** "a sync fails until the erased values have left the file" in [erasure.test.ts](../../js/client/test/erasure.test.ts), and `TestAFailureToCompactIsReportedAndOutlastsTheLaunch` in [erase_test.go](../../client/erase_test.go).

**Cost.** One query for each `synced()` on SQLite, and one more commit for each compaction in Go.

# A restore trusted a file store that had been left behind

**Found by** an independent test of the operator's tools.

**How it showed.** The store was moved to a bucket, and the old directory stayed. A restore of an earlier backup read that, and said that nothing came back. A revoked token then read an erased record.

**Cause.** A store says since when its lists are complete, and nothing told it that they had ended.

**Fix.** A node remembers the directories that it has used. Before it notes anything in another store, it marks their lists as incomplete. By reasoning, that misses a directory which no node can reach any longer, and which the restore can.

**Test.** `TestARestoreDoesNotTrustAFileStoreThatWasLeftBehind` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** One more small file in the data directory.

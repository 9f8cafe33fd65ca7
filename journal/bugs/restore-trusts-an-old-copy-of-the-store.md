# A restore vouched for a file store that was older than its backup

**Who found it.** An independent test of the operator's tools, by a model. A reading of the code found the second case below.

**How it showed.** The store came back from last week's snapshot. The restore said that revoked tokens stay revoked, and one worked again.

**Cause.** A store counted as complete if its lists had been begun before the backup. Nothing asked when they ended.

**Fix.** A backup confirms the store, and its manifest now has that time, by the cluster's clock. A store that was last confirmed earlier is an old copy: its notes are used, and it proves nothing. A store inside a data directory is now confirmed too. For a backup of an earlier release, a store is old if it was last confirmed over ten minutes before the backup began.
Asking that the store has every entry of the backup's lists was dropped. It misses a quiet week, and an erasure that was cut off before its note would have had every token revoked.

`restore --since` also refused the store of a cluster that was killed while it wrote its first note, since the folder of the lists existed. A store is now blank if it has no note.

**Tests.** `TestARestoreDoesNotTrustACopyOfTheStoreFromBeforeItsBackup` and `TestARestoreTakesAStoreWhoseFirstNoteWasNeverFinished` in `internal/ops/backup`.

**Cost.** One empty file a minute in a single node's own store, of which five are kept. A copy that was made after the backup still cannot be told from the real store.

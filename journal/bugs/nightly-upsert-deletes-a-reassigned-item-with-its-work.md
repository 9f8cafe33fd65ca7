# Nightly upserts deleted a reassigned item again and again

**Found by** an independent test of the back office.

**How it showed.** A visit left one job on Monday and was under another from Tuesday on. It was stored under a made-up id, and the next night deleted it with its note.

**Cause.** The upsert sent a whole list. The server copies an item whose id another record has had, and the next run did not know the copy.

**Fix.** [An upsert now names each item by its id](../imports.md#upserts). It reads a deleted item, gives it its new parent and restores it. Restoring it first opened a needless conflict when its former parent was deleted, which the seeded test found. An independent test then showed that a row with an erased item was advised to give it another id. It is now told of the erasure, as `TestARowIsToldThatItsItemHasBeenErased` checks.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** One request for each item that comes back.

# A move could leave behind a child's last edit

**How it showed.** By reading. An edit to a record, and a migration that made it a child of one that was leaving, were applied in one call. A carrier could read the new link without the edit.

**Cause.** A replica takes up a catalog before it commits the commands that came with it.

**Fix.** The read of a delivery fails until then, and the carrier asks again.

**Test.** `TestNoCargoIsReadFromBeforeItsCatalog` in `internal/shard/space/move_test.go`. It shows that the read is refused at that moment, and not the whole race.

**Cost.** None.

**Review.** Without the guard, the test fails. Nothing else was run against it.

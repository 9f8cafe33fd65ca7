# An erasure succeeded, and its record was then created

**How it showed.** A late edit created a child, and skipped the spaces that its parent had passed through. An erasure that named one of those answered 200, and the child then arrived in the last space.

**Cause.** The skipped spaces are told where the child has gone in any order. The erasure followed their addresses to a space that had not been told, or round a circle, and reserved the id there.

**Fix.** A trail names the space that is forwarding the edit, and an erasure waits for that delivery before it follows the trail. It also [follows departures in their order](erase-takes-another-record.md), so a circle cannot mislead it.

**Test.** `TestAnErasureThatNamesASkippedSpaceWaitsForTheEdit` in `internal/shard/routing/erase_test.go`.

**Cost.** One more row for each child in each skipped space, which expires with its address. Such an erasure needs the first space's shard.

**Review.** Without the wait, the test passed. It now also demands that nothing is erased before the edit has arrived, and fails that way.

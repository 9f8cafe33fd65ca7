# A text that followed its record back replaced a colleague's words

**How it showed.** A device wrote in a job's new space, on top of its first edit to the old one. The job moved back. The write replaced a colleague's words instead of merging, because the device's first edit to the new space had been rejected.

**Cause.** The old space looked for its own number 1 among the rejected numbers of the other space, and so dropped the write's base.

**Fix.** No write loses its base any more: see [the entry on rejected changes](rejected-change-comes-along.md).

**Test.** `TestAWriteThatFollowsItsRecordBackKeepsItsBase` in `internal/shard/space/held_test.go`.

**Cost.** None.

**Review.** The same journey was tried with a sum and with a set, and both merged with the colleague's write. The fix removed code, so it was not taken out to see the test fail.

# An HTTP edit under an old number was acknowledged and dropped

**How it showed.** A program that had been idle for the retention, or had made 80,000 edits, began again from 1. It got `applied`, and its edit was thrown away.

**Cause.** Expiry dropped an idle writer's digests, and a number with no digest was taken for a true repeat.

**Fix.** Digests, which are bounded, no longer expire. A number that cannot be compared gets 409 `number_used`, unless its edit was rejected.

**Test.** `TestANumberThatCannotBeComparedIsNotAcknowledged` in `internal/shard/space/decide_test.go`.

**Cost.** A true repeat from more than 65,536 edits ago is refused too. An idle HTTP writer keeps its digests.

**Review.** With a number that has no digest taken to match, the test fails. Nothing else was run against it.

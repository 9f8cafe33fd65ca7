# Two HTTP edits took a whole shard down, or made every replica panic

**How it showed.** An update of a missing item came with an edit to a held record. It was held too, with no body, and each replica that read it gave
itself up as corrupt. After an edit to a collection of a later version, the same update made every replica panic, and again at each start.

**Cause.** An edit that had been refused before the proposal was never decoded, but the shard still looked at its ops. It found those of whichever
edit it had decoded last.

**Fix.** The decoded ops are cleared before each edit. A held edit whose body does not decode is proposed as it is, and so is rejected and released.

**Test.** `TestAnEditThatWasRefusedBeforehandIsNotJudgedByAnotherEditsOps` and `TestAHeldEditWithNoBodyIsNotDamage` in
`internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** The first test panics if the ops are not cleared. The search of hostile sequences finds this bug on the old code, and not on the new. Twenty more seeds
of the search of hostile sequences, each at two sizes, found nothing.

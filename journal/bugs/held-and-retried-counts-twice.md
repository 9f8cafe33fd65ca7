# A held edit and its retry both added to a sum

**How it showed.** An edit added 5 to 10 and set a title. It was held, its device corrected the title, and then retried it. Once the rule was mended the sum was 20.

**Cause.** A mark stood for an op with its list of fields. One copy had lost the title, so it no longer looked like the other.

**Fix.** Each write has a mark of its own.

**Test.** `TestAHeldEditAndItsRetryCountOnceThoughOneHasLostAField` and `TestARetryCountsOnceAfterItsHeldEditWasAppliedWithoutAField` in `internal/shard/space/again_test.go`.

**Cost.** A retried edit leaves one or two marks for each field, where it left one for each op. Older marks match no retry.

**Review.** With marks that depend on the whole op, the first test passed, since neither copy loses a field in it any more. The second was added, and fails that way.

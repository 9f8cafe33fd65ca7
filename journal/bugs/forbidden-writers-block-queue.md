# One forbidden edit could block a device's whole queue for 90 days

**How it showed.** After 1,024 launches of a subject had had a `forbidden` verdict on a shard, the next got none, and neither did the permitted edits behind it.

**Cause.** Those verdicts were in one list of bounded length. To forget one would have let it change, so the shard refused to give more.

**Fix.** The oldest entry moves to a row of its own. Such rows are bounded as all that a subject stores is, by its daily quota.

**Test.** `TestAnyNumberOfWritersCanBeForbidden` in `internal/shard/space/standing_test.go`.

**Cost.** One small row for each further writer, which stays unless its access returns.

**Review.** With no entry moved to a row of its own, the test fails. Nothing else was run against it.

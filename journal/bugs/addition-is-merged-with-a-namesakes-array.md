# After a restore, an edit carries the array of a namesake to its own record

**How it showed.** In the promise check's run of restores, with seed 9740. Two jobs with one id had each left a space, and one had come back. An edit from before the restore added a tool to the other.
That job ended with the first one's tools, and without its own. The conflicts kept those.

**Cause.** An addition that may have come after its removal is rewritten as a conflict, from the record's present value. The space did that with whichever record had the id, and only then forwarded the edit to its own.

**Fix.** An op that must follow its record is left as it is, and the space that has the record rewrites it. The same holds for an addition that an admin applies.

**Test.** `TestAnAdditionIsNotMergedWithTheValueOfANamesake` in `internal/shard/space/reordered_test.go`.

**Cost.** None.

**Review.** Seven stories were played, in which the namesake stayed, left or came back, the edit's own record came back or had a removal too, or a restore came between. Each time the record ended with its own tool and the added one, and none of the namesake's.

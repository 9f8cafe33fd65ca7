# A retried edit to a text leaves a stray space

**How it showed.** In an audit, and then in random backlogs of two or three edits. "the old" becomes "the old seal" in an edit that is rejected, and "the seal" on top of that. After the retry the text has two spaces between its words, with no conflict. A space can also be left at either end. No word is lost.

**Cause.** This is inferred from the results. The later edit cuts "old" with the space after it, which only the rejected edit had added. The space before it stays, and the retry then adds its own.

**Fix.** None yet. The case has been reduced, and no change to the merge has been tried.

**Test.** `TestARetriedWordBringsNoStraySpace` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.

# A retried word comes back in its first place, though its device has moved another word past it

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In 2 of 6,000 random backlogs. "the seal" became "the very seal" in an edit that was rejected, then "very seal", and then "very the seal". The retry gave "the very seal", and there was no conflict. No word is lost.

**Cause.** Without the rejected word, the two later edits leave the text as it was. The retry so meets no change to merge with.

**Fix.** None yet. [The rule that we added](retried-word-beside-a-later-one.md) compares the retry with what the text has become, and mends the other 36 backlogs that were wrong. The text keeps no trace of these two. It could only make a conflict of every retry that follows a stray,
and three quarters of those merge rightly with none. [The rule for spaces](retried-text-gains-a-space.md) does not reach it, since it never changes the order of words.

**Test.** `TestARetriedWordKeepsItsPlaceThoughAnotherHasBeenMovedPastIt` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.

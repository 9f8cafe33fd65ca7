# A record could move without the rules having judged it

**How it showed.** It was found by reading. Somebody asks to move a job that has just left the space, and the job comes back before the move begins. It then moves, whatever the rules say.

**Cause.** The rules are not asked about a record that has left, so that to repeat a move succeeds. The move then read the space again, and took whatever it found.

**Fix.** The move is given the position at which it was judged. A record that has arrived or been created since then is not moved, and the answer is 404.

**Test.** `TestARecordThatComesBackAfterTheRulesHaveLookedDoesNotMove` in `internal/shard/routing/erase_test.go`.

**Cost.** None.

**Review.** With the position ignored, the test fails. Nothing else was run against it.

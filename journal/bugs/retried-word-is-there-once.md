# A word that a retried edit adds is there once, if its device has added the same word beside it

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was rejected, and then "Seal is very very worn" in one that was applied. Its author retried the first. The text had one "very", and there was no conflict.
So it has if an admin applies the edit again, or if it was [a held one that was only kept](held-word-repeated-after-a-move.md). Its other fields do arrive.

**Cause.** A retried edit merges as a colleague's would, and two people who add one word in one place mean one copy.

**Fix.** None yet. [The fix for held edits](held-word-repeated.md) follows the log, and only the leader's own retries carry its result. To keep both copies would be wrong more often: somebody who sees that a word is missing types it again, and may then retry too.
A conflict would do, if the retry could tell a write that was made on top of it from one that was made after its verdict. Cells do not record that. No change has been tried in code.

**Test.** `TestARetriedEditAddsAWordThatItsDeviceHasAddedOnceMore` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.

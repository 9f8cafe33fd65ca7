# The words of a held edit come after those that were typed behind them, if the record has moved

**How it showed.** "a seal" became "a seal leaks" in an edit that was held, and then "a seal leaks badly". The record moved. Once the rule had been mended, the text was "a seal badly leaks", and nobody was told.

**Cause.** After a move the held edit is merged as if a colleague had made it, and of two additions in one place the later to arrive goes last. [The test of such edits](held-word-repeated-after-a-move.md) compared the words in any order.

**Fix.** A later write also marks the words on each side of what it adds. A held edit that added or removed one of those is in doubt, and is only kept. The marks are digests, so they cannot put the words in order.

**Test.** `TestAHeldEditIsAConflictIfItsRecordHasMovedAndItsWordsAreInDoubt` in `internal/shard/space/overtaken_test.go`. The random test beside it now compares the order too, and has passed 1,500 backlogs.

**Cost.** More held edits wait for a person after a move. One who retries such an edit gets the words in the merge's order. A later write leaves two more marks for each place where it adds words.
Such an edit [is now applied, with a conflict](small-held-edit-is-too-large.md).

**Review.** The test fails without the fix. 9,000 random backlogs added, cut and replaced words that never repeat, with and without a lens, and the record moved at any point. In one, [a cut brought two additions together](held-words-swap-after-a-cut.md), and they changed places in silence.

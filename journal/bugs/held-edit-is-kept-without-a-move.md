# A held edit to a text is only kept although nothing has moved, if its device has another one held

**How it showed.** An edit that added "of the pump" to a text was held, and its device learnt that. A second edit was held too, and on top of that one the device added two words to the text. Once the rule had been mended, the first edit was rejected as `too_large`.

**Cause.** The last write left marks, since it might have shown a held edit. The log showed that it had not shown the first, but that answer looked like a failure to follow the log. So [the marks decided](held-word-repeated-after-a-move.md), and "the" repeats.

**Fix.** If the log is whole and no later write has overtaken a held one, that is an exact answer, and the write is applied as it is.

**Test.** `TestAHeldEditIsAppliedThoughItsDeviceWritesOnTopOfAnother` in `internal/shard/space/overtaken_test.go`.

**Cost.** The run of such an edit carries its two texts once more.

**Review.** The test fails without the fix. In 9,000 random backlogs, some later edits wrote only another field, and the record moved before, between or after the writes to the text, or not at all. None was only kept without a move, and none that wrote the text after a move was taken for one that had left it alone.

# One formula in a table made each conflict of a long chain take some twenty reads

**How it showed.** With `LENS_FUZZ_SEED=7`, the test of agreement between Go and TypeScript timed out. Go took 90 s over one history of 200 edits to one record. To translate the conflicts of one small edit took up to 250 ms, where a read of the record took 5.

**Cause.** To show the two sides of a conflict reads its record some twenty times. The server therefore folds a long chain once, and reads a summary of it. But it made no summary if the table had any formula, even on a field that had nothing to do with the chain, and the Go client never made one.
The time was charged to the reader, and no shard waited for it. The rest of the 90 s was the test's: it worked out an edit's conflicts afresh for each of ten versions.

**Fix.** Every long chain gets a summary, and only a read that involves a formula leaves it aside. The Go client uses summaries too. The player of scripts works out an edit's conflicts once, and translates them as the server does.

**Test.** `TestARecordIsSummarizedAlthoughItsTableHasAFormula` in `model/lens/losers_test.go`. The test of agreement now also compares what Go reads from summaries with what TypeScript gives.

**Cost.** None.

**Review.** A second reader played 12 chains of 55 racing writes in a table with two formulas, one of which read the chain's own field and was itself split and written. In all six versions, a summarized record gave the same view and the same sides of its last conflicts as the whole one. The time was not measured.

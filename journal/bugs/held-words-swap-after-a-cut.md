# The words of a held edit change places with later ones, if those between them are cut and the record has moved

**How it showed.** In one of 9,000 random backlogs. A held edit made "Seal is very worn now". The next added "wet" before "now", and the last cut "is" and "worn". The record moved. Once the rule had been mended, the text was "Seal wet very now", and nobody was told.

**Cause.** A later write [marks the words beside those that it adds](held-words-swap-after-a-move.md). "Wet" came to stand beside "very" only through the cut, which left no such mark.

**Fix.** None yet. One was tried, and came too late for a full run of the tests. A later write also marked the two words that its cut joins, and whether it had added any word. A held edit that added or removed one of those two was in doubt if some word had been added, and was only kept.
That passed the test, all 9,000 backlogs and the other tests of held edits. It kept 3,079 of those backlogs for a person, where 2,974 are kept now.

**Test.** `TestAHeldEditKeepsItsPlaceThoughItsRecordHasMovedAndACutHasJoinedItsWordsToOthers` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None yet.

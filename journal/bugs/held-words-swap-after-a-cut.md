# The words of a held edit change places with later ones, if those between them are cut and the record has moved

**How it showed.** In one of 9,000 random backlogs. A held edit made "Seal is very worn now". The next added "wet" before "now", and the last cut "is" and "worn". The record moved. Once the rule had been mended, the text was "Seal wet very now", and nobody was told.

**Cause.** A later write [marks the words beside those that it adds](held-words-swap-after-a-move.md). "Wet" came to stand beside "very" only through the cut, which left no such mark.

**Fix.** A later write also marks the two words that its cut joins. A held edit that added or removed one of those is in doubt if any later write has added a word, and is only kept.

**Test.** `TestAHeldEditIsAConflictIfItsRecordHasMovedAndACutHasJoinedItsWordsToOthers` in `internal/shard/space/overtaken_test.go`.

**Cost.** More held edits wait for a person after a move: 3,079 of those 9,000, where 2,974 had. A later write leaves two more marks for each place where it cuts words, and one if it adds any, so scattered cuts reach the limit on marks sooner.
Such an edit [is now applied, with a conflict](small-held-edit-is-too-large.md).

**Review.** The test fails without the fix. We played 7,901 random backlogs that add and cut words which all differ, and about 2,600 in which later edits may be held too. None ended wrongly in silence, and one of the second kind does without the fix.
Of the 7,901, 4,065 were kept for a person. Of about 2,600 more whose edits also reorder words, 32 [ended in a wrong order in silence](held-reordering-misplaces-a-word.md). That happens without the fix too. We did not try a lens, or the limit on marks.

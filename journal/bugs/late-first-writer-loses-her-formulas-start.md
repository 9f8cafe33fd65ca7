# A hold or a restore changed the start of a sum or a text that followed a formula

**Found by** an independent test of the core, by a model. Release 0.4 has it too.

**How it showed.** A total started from a quote of 100. Ana corrected the quote to 500 and added 70, and Bo, offline, added 5. That gave 575. If her edits were held, or he returned first from a restore, it gave 175 with no conflict. A merged text likewise got back the words that she had corrected.

**Cause.** The first write to be applied ends the formula, from what its author had on show. A write that ranked before it found the field written, so only its difference was merged, and the replay in turn used the other's start.

**Fix.** A late write that ranks before all others to its field works out its start as if it had come first. If that differs, it is noted, and the field takes the value of the replay in turn, which begins with it. That is in `model/resolve/late_starts.go`.

**Test.** `TestAFieldStartsFromWhatItsFirstWriterInTurnHadOnShow` in `model/resolve`, for a sum and a text, with either writer first.

**Cost.** Such a write is now held after a restore until its formula gives its base, as it is if it returns first.

**What is left.** A program's late write gives no start, since nothing says what the formula's inputs were then. `lab/open/admitted/programs-lost-increment-loses-its-formulas-start.mjs` shows that. Nor does a write to an array's items, which are not replayed in turn.

**Review.** An independent test, by a model, played 23 stories of sums, texts and sets on a real node, each with a hold, with none and with the first writer offline, and again on release 0.4. Increments, recounts and clearings ended as with no hold. But [an outdated start undid a later typed value](late-start-undoes-a-value-that-was-typed-over-a-newer-one.md), which is mended.
The start is kept in a part of the note that 0.4 already reads, and only a leader merges, so it needs no gate. That was read in the code, and not played in a mixed cluster.

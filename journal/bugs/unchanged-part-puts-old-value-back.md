# A part that was saved unchanged put an old value back, and nobody was told

**How it showed.** In a random search over a postcode that a pattern splits. Ana changed `a-0` to `b-1`, and Bo then emptied the sector. Cy, who had seen neither, wrote the district `a` with the base `a`.
The postcode no longer fitted its pattern, so the writes could not merge and the district became `a`. No conflict was listed.

**Cause.** A lost change is taken to stand if its order with the winner makes no difference. For a winner with no change of its own, that held even though the winner had replaced it.

**Fix.** Such a winner is not excused by the order, in Go, in TypeScript, in the reference and in section 7.1 of the specification. The old value still wins, and both sides are told.

**Test.** `TestAnUnchangedPartThatPutsAnOldValueBackIsAConflict` in `lab/history/reference/parts_test.go`. The vector "a part is saved unchanged" in `spec/vectors/lenses/merging.yaml` holds TypeScript to it too.

**Cost.** If such a write fails to merge, it may also be listed against a change that a later one had already replaced.

**Review.** Without the fix the Go test fails, and so does the new vector in TypeScript. We played 6,000 random histories of up to six writes to a postcode and its parts, with unchanged, empty and null values,
and judged them only by what each version read. A write replaced a part that its author had not seen 7,212 times. Each time, whoever had set that part, or had since written it again, had a conflict.

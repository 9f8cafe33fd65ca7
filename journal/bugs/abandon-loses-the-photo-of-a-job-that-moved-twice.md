# `cluster abandon` loses the photo of a job that had just moved twice

An independent test of the operator's tools, by a model, found this. Release 0.4 has it too.

**How it showed.** A job went from A to B to C, and the nodes died before C had copied its photo. B came back on a disk without the moves. The repair put the job in C, where the photo gave 404 `not_arrived` for good, although A had it.

**The cause.** C's row for the file named only B as its source, and B had lost the row that named A. The repair mended seats and routes, and no files.

**The fix.** Each space that yields a seat in the repair says which files it had sent along: those in its copy of the departed record, and those that it has lent to late edits. The record's space adds it as a source of
those which the record still names and which it has yet to copy (`move.ExpectFiles`). To expect all that the old copy names would have been shorter, but would have given C files that the record had dropped, and undone their erasure.

**The test** is `TestAPhotoFollowsItsJobThroughASpaceThatHasLostTheMoves`, in `internal/ops/backup`.

**What it costs.** A repair takes one more step for each group of seats that a space with files yields. A leader of 0.4 ignores that step.

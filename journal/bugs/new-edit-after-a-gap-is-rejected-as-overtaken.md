# After a gap, a program's new edit to a moved job is rejected as overtaken

An independent test of [the fix for a new edit under a lost number](new-edit-under-a-lost-number-counts-as-a-repeat.md), by a model, found this. Release 0.4 has it too, and it is open.

**How it shows.** A backup lacks a program's numbers 1 and 2, and has edit 2 on a job that had moved. The program gets a `gap`, and gives number 1 to a new edit of that job. It is rejected as `overtaken`, and kept in the
list of rejected edits. [The script](../../lab/open/operators/new-edit-after-a-gap-is-rejected-as-overtaken.mjs) shows it.

**The cause.** `findGuestReceipt` takes any receipt with a later number on the job's seat to mean that the program has gone on. That receipt belongs to the numbering that the restore has lost.

**Why it is open.** No fix was tried. The seat cannot tell such an edit from a lost one that is sent again with no `former`, which would undo the later edit. The program is told, and can send it under a later number.

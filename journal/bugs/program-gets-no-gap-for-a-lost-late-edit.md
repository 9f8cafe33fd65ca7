# A restore loses a program's edit to a moved job, and the program gets no gap

An independent test of the operator's tools, by a model, found this. Release 0.4 has it too.

**How it showed.** While a backup ran, a program sent edit 2 for a job that had moved to another shard, and edit 3 for one that had stayed. The job's new shard had been copied before, and the
program's space was copied after. After the restore, edit 4 was applied with no `gap`, and edit 2 was gone untold. `cluster abandon` and a continuous backup can leave the same state.

**The cause.** The number of such an edit is in one space, and its effect in another. A backup makes only the steps of moves agree. Devices are safe, since they send everything again.

**The fix.** At a program's first request of an epoch, its space lists the verdicts that other spaces gave it, and the carrier asks those spaces how far their logs reach. The program gets a `gap` at the first edit
that one lacks, and the gap moves on as it sends its edits again. See `internal/shard/decide/audit.go`, and [the options](../edits-that-another-space-has-lost.md).

**The test** is `TestAProgramGetsAGapAtAnEditThatAnotherSpaceHasLost`, in `internal/ops/backup`.

**What it costs.** Once in each epoch, such a program's request takes two more commits and a read of each shard to which its edits went, and fails with 503 while one of those is down. In a cluster that has been restored,
each request of a program that has any late or rejected edit reads one more row. Nothing changes until every node has protocol 22. An edit that the other space has trimmed from its log counts as kept,
so a program that first writes more than the retention after a restore gets no gap.

**Review.** Another model ran 48 programs on real nodes through three torn restores in a row, with and without moves in between. Every program that kept its edits ended with exact sums, which 0.4 does not achieve.
Writes, repeats and moves also held during a rolling upgrade of a restored cluster of 0.4. It found that [a retry could count twice](retry-gets-a-gap-and-counts-twice.md), and that
[a new edit could be taken for a repeat](new-edit-after-a-gap-equals-an-old-one.md). Both are mended.

# After a restore, a program's new edit to a moved job is "applied" and has no effect

A model found this while it fixed [the opposite case](program-gets-no-gap-for-a-lost-late-edit.md), by asking what the other order of the two copies would do. By reading, release 0.4 has it too.

**How it showed.** A backup copied a program's space, the program sent edit 3 for a job that had moved, and the backup copied the job's shard. After the restore the program got a `gap` with `next` 3, and went on from there with a new edit to that job.
The verdict was `applied`, and the job was unchanged.

**The cause.** The receipt on the job's seat had only the edit's number. The digest that tells two edits apart was in the program's own space, which had lost it.

**The fix.** The receipt has a digest of a program's edit, in the field where a device's has its time, so no format changes. A receipt with another digest does not answer the edit, unless that says with `former` that it is sent again.

**The test** is `TestANewEditIsAppliedUnderANumberThatAnotherSpaceRemembers`, in `internal/ops/backup`. It has edits to one record and to two, and checks that the same edits still count once.

**What it costs.** Seven more bytes in each such receipt. One that 0.4 wrote, or that the release of a held edit wrote, has no digest, and [still answers any edit with its number](receipt-of-04-answers-a-new-edit.md).

**Review.** Another model had programs repeat their edits through every node of a cluster that ran both 0.4 and this change, while their jobs moved. Release 0.4 then backed that cluster up and restored it. Every repeat
counted once, and so did each new addition under a lost number that was applied. It found that [such an edit can be rejected as `overtaken`](new-edit-after-a-gap-is-rejected-as-overtaken.md), as in 0.4.

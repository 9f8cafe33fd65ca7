# After a restore, `space reapply` says "applied" and applies nothing

An independent test of the operator's tools, by a model, found this. Release 0.4 has it too.

**How it showed.** A space kept a rejected edit, and its job moved to another shard. An admin applied the edit between a backup's copies of the two shards. After the restore the job lacked the change, and each
`space reapply` succeeded and did nothing.

**The cause.** The mark is in the space that keeps the edit, and the effect is in the job's. The request trusted the mark.

**The fix.** A mark that names another space is in doubt if the edit was kept in an earlier epoch (`Kept.IsInDoubt`). The request then follows the job, and looks for the edit's receipt on its seat, as for a torn edit. It applies the edit only if there is none.

**The test** is `TestAnAdminCanApplyAnEditAgainThatAnotherSpaceHasLost`, in `internal/ops/backup`. It repeats the request while the job goes on to a third space and home again, with the edit lost and with it kept.

**What it costs.** A repeated request for such an edit needs the job's shard. [The list of rejections still shows the old mark](list-shows-a-mark-that-a-restore-has-outdated.md).

**Review.** Another model applied a program's rejected addition again and again on real nodes: under 0.4, in a mixed cluster, after three restores, and as its job moved away and back. It counted once throughout.

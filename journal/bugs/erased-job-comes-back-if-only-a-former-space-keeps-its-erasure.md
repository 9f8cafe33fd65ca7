# An erased job's values came back if only a former space had kept its erasure

**Who found it.** An independent test of [the fix for a former space that has lost an erasure](erased-job-comes-back-in-its-former-space.md), by a model. Release 0.4 has it too.

**How it showed.** A job moved from one space to a second and a third, and was erased. The first and the third were put back to an old disk, and `cluster abandon` said that every erasure was in force. The first space's log had the job's values and its child's, for good, and `erase list` did not name them. That was so for 1 to 3 of 12 jobs in each of six runs on real nodes.

**The cause.** The second space still had the move, so the mending of moves gave the third a seat, which was erased already. No erasure was announced there. The repeated erasure found the seat erased, and did nothing. And the last step, which tells the other spaces again, looked only at announced erasures. A job that had gone back to its first space kept its values there in the same way.

**Options.** The second space could tell the others, since it has the announcement. But it would then also erase a job whose repeated erasure had been refused for a child's sake, and the list would still lack it.

**The fix.** That last step now reads the seats themselves. An erased one that its space has never announced takes all the steps of an erasure there: it is announced, the space is searched, and the others are told. No format changes.

**The test.** `TestARestoreErasesAJobOfWhichOnlyAFormerSpaceHasKeptTheErasure`, which failed before the fix. The story then passed four times on real nodes.

**What it costs.** One more reading of every seat, at the end of a restore or a recovery. The list gives such an erasure the time of the recovery, and neither a subject nor an epoch.

**Review.** Another model looked for erasures that the new step would announce needlessly. On a real node, 25 stories mixed erasures of jobs and notes with moves, deletes and reused ids, written by this release and again by 0.4. Two restores in a row changed nothing in the list of erasures, the export or the files.

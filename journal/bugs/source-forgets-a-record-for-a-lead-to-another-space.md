# A record that has no row is forgotten if the source hears of its id in another space

**Who found it.** The source's own law, in one of 500 new stories that a model ran. Seed 8296 failed in about one run of fifteen, since its story depends on timing.

**How it showed.** The database had deleted a job, and a tablet had restored it. After a restore of the cluster, the job had no row and no line.

**The cause.** Two leads to one id were joined, and only the later one's space was kept. The restore had lost the job's move to that space, so the source found nothing there, and ended its wait. For a record with a row it would also have looked in that row's space.

**The fix.** A lead keeps the spaces of those that it has joined, and a record with no row is sought in each. See `readRecord` in `internal/ops/source/candidate.go`.

**The test** is `TestARecordThatWaitsForItsRowIsNotForgottenForNewsOfItsIDElsewhere`, which gives the second lead by a deleted record with the same id.

**The cost** is one read for each such space, if the latest has no record.

# During an upgrade, an applied edit was reported as rejected

**Who found it.** An independent test of the fix to [a child of a job that had moved twice](child-of-a-job-that-moved-twice-is-stranded.md), by a model. Release 0.4 does not have it.

**How it showed.** One of three nodes ran 0.5. Go tablets added to jobs that they lacked, and that had moved twice. The answers were lost and that node stopped. All 5 edits of 18 that had been applied were then rejected as `record_missing`. A retry counted once, but a user who entered her work again would have counted it twice.
With the three spaces on different shards, 6 of 18 tablets waited, since a node of 0.4 led the job's new space.

**Cause.** The verdict on a late edit is kept on its record's seat. A leader of 0.4 supplies no home, so it looked on another seat, and decided the edit anew.

**Fix.** The home of an op's own record is supplied only behind a gate. Until that opens, such an edit is rejected and kept, as in 0.4, and can be retried afterwards. A parent's home needs no gate, since the verdict is on the child's seat, and to withhold it would strand the child untold.

**Test.** `TestOnlyAParentsHomeIsSuppliedWhileSomeNodeRunsAnEarlierRelease` in [unsaid_homes_test.go](../../internal/shard/routing/unsaid_homes_test.go).

**Cost.** A new child still waits, with its device's later edits, while a node of 0.4 leads its parent's space.

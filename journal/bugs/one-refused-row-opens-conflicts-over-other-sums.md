# One refused row gives later sums in its request needless conflicts

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** One row breaks a rule. Every later edit in that request whose sum a technician has also changed, on any record, conflicts with itself. Its lost side lacks the technician's work. A load on the PostgreSQL source had 653 and 751 such conflicts in 15 s with a rule, and none without. Plain HTTP shows it too.

**The cause.** A base may include what an earlier edit of the request wrote, so after a rejection no sum with a base was taken for an increment. That doubt was one flag for the whole request.

**The fix** is in `internal/edge/api/written_ids.go`. The edge marks an edit if no earlier one of its request names any of its ids, and the leader has no doubt of such an edit. Only the leader reads the mark, and one of release 0.4 skips it, so it needs no gate.
The other design was to doubt only the records that the rejected edits wrote. That is narrower, but the set would have had to follow a request through several proposals and to other shards.

**The test** is `TestARejectedEditLeavesTheSumsOfOtherRecordsInNoDoubt` in `internal/edge/api`.

**The cost** is a set of ids for each request of several edits. If a request names one id twice, a rejection elsewhere still puts the second edit's sums in doubt. The source sends each row once in a batch.

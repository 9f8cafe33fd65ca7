# One refused row gives later sums in its request needless conflicts

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** One row breaks a rule. Every later edit in that request whose sum a technician has also changed, on any record, conflicts with itself. Its lost side lacks the technician's work. A load on the PostgreSQL source had 653 and 751 such conflicts in 15 s with a rule, and none without. Plain HTTP shows it too. See `lab/open/user/one-refused-row-opens-conflicts-over-other-rows-sums.mjs`.

**The cause** has not been proved by a fix. `afterRejection` is one flag for the whole request, in `internal/shard/decide/run.go`, `internal/edge/api/edits.go` and `internal/shard/routing/submit.go`. Once it is set, `model/lower/record.go` treats no sum with a base as an increment.

**It is open,** and no fix has been tried. Two were proposed:

- Keep the set of records that the rejected edits wrote, with their parents, and doubt only those.
- Have the edge mark a draft that shares no record with the request's earlier edits, behind a version gate.

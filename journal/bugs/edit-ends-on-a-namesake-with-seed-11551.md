# One run of restores ended with an edit on a namesake

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In `make promises-restores-3 SEED=11551`, as D49 in the final state, for one edit. It was to a job that the office had moved, and whose id its author may give to a second.

**Cause.** Not known, since the record of the run was not kept. It may be [the create that meets a record which has come back](create-merges-with-a-returned-record.md), or [one that does not remember a departure](successor-of-a-forgotten-record.md).

**Fix.** None yet. We ran the seed three more times and kept the records, and none of those runs broke D49. A fourth, with the fixes that followed, passed, so there is still no record to trace.

**Test.** None.

**Cost.** None.

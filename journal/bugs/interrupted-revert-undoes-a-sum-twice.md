# A revert that was interrupted and run again undid a sum twice

**Found by** an independent test of the operator's tools.

**How it showed.** A script made 10 into 500. A run's request was delayed, and the operator interrupted it and ran the command again, which succeeded. The first request then arrived, and the sum read -480. To apply a revert's rejected edit after a second run did the same.

**Cause.** Each run has its own writer, so both differences merged. Only a later pass of the same run corrected that, and an interrupted run makes none.

**Fix.** The leader takes out of a revert's edit each write to a field that another run has changed since the plan was read. If the other run was undoing something else, the next pass plans the write again. A first attempt dropped whole ops while the request was lowered. That left edits with no op, which are invalid, and missed an edit that an admin applies later.

**Test.** `late_test.go` in `internal/ops/revert`, four of whose tests failed without the fix. `TestRevertsUnderFaults` in `lab/faults` and `fleet faults --reverts` interrupt and repeat reverts while nodes fail.

**Cost.** A revert's edit scans the heads of its record's history once more. A shard whose leader runs release 0.2 still has the bug. A late request's delete of a record that is deleted already is listed as rejected.

# `erase again` took another cluster's list

**Found by** an independent test of the operator's tools.

**How it showed.** Staging's list was given to production, which erased its own record with that id.

**Cause.** The command ignored the cluster that each line names.

**Fix.** It refuses such a list before it erases anything.

**Test.** `TestTheErasuresOfAnotherClusterAreNotRepeated` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.

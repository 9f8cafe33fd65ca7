# The dry run of rules reported refusals that could never happen

**How it showed.** A space had forwarded a late edit. The dry run said that a rule would refuse the creation of that record.

**Cause.** It judged the server's own ops as if somebody had written them.

**Fix.** It judges only creates, updates, deletes and restores.

**Test.** `TestRulesAreNotTriedOnTheOpsOfAMove` in `internal/edge/api/rules_test.go`.

**Cost.** None.

**Review.** With every kind of op judged, the test fails. Nothing else was run against it.

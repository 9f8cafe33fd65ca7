# A revert did not bring back an older visit that a script had moved and deleted

**Found by** an independent test of the operator's tools.

**How it showed.** A script put an older visit under a new job, and then deleted the visit. It was still gone after the revert.

**Cause.** It was not traced.

**Fix.** The story failed at `e7863d03` and passed at `35b197c4`. The only change to the revert's planner between them is `7a86b912`, which also fixed [a child that was put below a deleted parent](revert-puts-a-child-under-a-deleted-parent.md).

**Test.** We found no test of this very story. The nearest is "a new record stays if a colleague's entry comes back to it" in `internal/ops/revert/stories_test.go`.

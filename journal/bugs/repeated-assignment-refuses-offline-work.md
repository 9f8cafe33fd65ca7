# After a restore, the assignment that offline work awaited had it refused

**Who found it.** An independent test of the fix to [the week of trust](any-record-could-be-changed-for-a-week.md), by a model. The bug was new with that fix.

**How it showed.** The office gave Ana a job over HTTP, and she worked on it offline. A restore lost the assignment, so her edit was held. When the office made the assignment again, her edit was refused for good, since "what it rests on has changed". If the office repeated it by a create that met the job, as an import does, nothing tried the edit at all.

**Cause.** A pending edit that a rule has refused [must not be released by new work](refused-edit-is-released-by-new-work.md). The guard of scopes counts as a rule, and a program's edit is always new work. The fix was tested only with an edit that had been confirmed. And held edits were woken by no create, so that new records would not cost a search of them.

**Fix.** An edit that the guard of scopes has refused is not outdated by new work. The other way was to leave out only the steps that write a matched field, but an office that saves a whole job, or touches it first, would have ended the hold all the same. A create wakes held edits unless it has made its record.

**Test.** `TestAPartsOfflineWorkIsAppliedOnceAProgramRepeatsItsAssignment` in `internal/ops/backup`.

**Cost.** The guard is asked before the rules. So an edit that both would have refused can pass, if new work satisfies the rule before the job is hers again.

**Review.** A model read the fix, and played pending work on a child, and on a job that had other new work before a create repeated its assignment. Both were applied. By the code, such an edit is also applied if its job is assigned to her much later for another reason. That was not played.

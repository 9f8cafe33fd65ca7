# After a restore, offline work was refused for good if its assignment returned later

**Who found it.** An independent test of a day's work, by a model.

**How it showed.** Cy closed a job offline that had been hers since after the backup. She reconnected before the dispatcher, and the rule's refusal was final.

**Cause.** Only an edit that had been applied before the restore was held for a rule.

**Fix.** So is one that was pending on a copy from before the restore. It is judged afresh each time, so the hold waives nothing.

**Test.** `TestOfflineWorkAwaitsItsAssignment` in `internal/ops/backup`.

**Cost.** A pending edit that the rules rightly refuse is listed as held, until rules are published.

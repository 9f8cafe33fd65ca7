# After a restore, an acknowledged edit is rejected if it returns before its record

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Bo reconnected before Ana, who had created the job. His edit was rejected as `record_missing`, and was not applied when the job returned.

**Cause.** By reasoning, edits are decided in the order in which they return.

**Fix.** Such an edit is held, as one is that rests on a create which a rule holds, and the create releases it. At first any create did. An independent test showed that the edit then lands on another job that has taken the lost one's id, or doubles work that its author has entered again. So a create that has not returned from the lost history now ends the hold with a plain rejection. It also showed that a drag of an entry whose create was held was skipped. That is now held too. A reading of the changed tests found that nothing was released if the backup had no edit at all. Such a cluster's lineage has one epoch, which we had taken to mean that it was never restored.

The edit keeps its code, which stays true if the create never returns. `rule_undecided` would have needed no change to the clients, but would have blamed a rule. An SDK of release 0.2 is expected to list the edit as `reapplied` afterwards.

**Test.** `lab/bugs/returning-edits.test.js`, and the twin stories, which no longer retry anything after a restore.

**Cost.** Each transaction that creates a record or opens a conflict looks for held edits once, even in a cluster with no rules. The edit is applied up to a second after the create. Nothing is held while some node runs release 0.2.

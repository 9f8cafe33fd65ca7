# After an unsafe recovery, late edits were rejected as `overtaken` by nothing

**Who found it.** A model's check of leads.

**How it showed.** Two edits had followed a job to another shard, and their answer was lost. That shard was put back. Both were then rejected as `overtaken`, although no later edit existed.

**Cause.** The edits' own space rightly doubted the other's verdicts from an earlier epoch, but still counted their numbers as passed.

**Fix.** A device's edit is overtaken there only by a later verdict that is not in doubt. If one that is in doubt still stands for the same record, its receipt on that seat overtakes the edit as before.

**Test.** `TestLateEditsWhoseAnswerWasLostAreAppliedAgainAfterARecovery` in `internal/ops/backup`.

**Cost.** Such an edit may be applied after a later one of its writer to another record. One whose writer has a later verdict in its own space is still rejected, and kept.

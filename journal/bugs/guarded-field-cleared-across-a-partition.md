# A guarded field was cleared by an op that crossed a partition

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** Only a supervisor might change a job's price, on both sides of a partition. A technician cleared the price in the op that changed the job's side, and it was applied.

**Cause.** The op was only a delete on one side and a create on the other. A rule with `fields` is never on deletes, and a create is compared with an empty record, so a cleared field was no change.

**Fix.** What else the op changes is an update on the side that it leaves, as if it had come in an op of its own just before. Two other ways were reasoned out and dropped. To compare the create with the former values leaves a rule with `on: update` open. To judge an update on both sides would let a rule that freezes closed jobs refuse the closing itself.

**Test.** `TestOneChangeGetsOneVerdictInEveryVersionAndSpelling` in [spellings_test.go](../../model/story/storytest/rulecases/spellings_test.go), and a story in [the vectors](../../spec/vectors/rules.yaml), which both languages play.

**Cost.** An op that reopens a frozen record and changes it at once is now refused. It is allowed as two ops.

# A log that took no more froze its node

**Found** by an independent test of the core under faults, by a model.

**How it showed.** A node's standard error blocked, because its file was on a disk that hung or its collector was stuck. The node's devices got no more verdicts, while `/readyz` gave 200. With a hung disk the node also never stopped.

**Cause.** Every line was written by whoever logged it. A line added since release 0.4 is logged by the Raft loop, and `Node.fail` has always logged before it stops the node.

**Fix.** To move those two lines would leave every other as a trap. So `serve` writes through a queue. A writer waits for its line for 100 ms at most, which keeps the last lines before a crash as it did before. Once a line has been late, nobody waits until the log has caught up. The queue holds 1 MiB, and drops what is beyond that. A node whose log is stuck exits without printing its error.

**Test.** `TestALogThatTakesNoMoreHoldsUpNobodyAndKeepsItsFirstLines` in `internal/ops/cli`.

**Cost.** Lines are lost, without a note, if the log falls over a mebibyte behind.

# After a restore, a program's retry gets a gap and counts twice

An independent test of [the fix for a lost late edit](program-gets-no-gap-for-a-lost-late-edit.md), by a model, found this. That fix had caused it, and no release has it.

**How it showed.** A restore lost a program's edit 1, to a moved job, and kept its edit 2, which added five hours to another job. The program had never had the answer to edit 2, and sent it again. It got a `gap` at 1
instead of its first verdict. It went on from there, got the second gap, and sent the same edit as number 3. The job had ten hours.

**The cause.** `checkAudit` gave the gap for any number after the lost one. But a gap tells a program that the request's edits have not been decided.

**The fix.** Only a run that begins with an unused number gets the gap. A retry is answered as in 0.4, and does not move the gap on if it begins after it. If a request goes from used numbers to new ones and
meets the gap on the way, the error has the verdicts so far.

**The test** is the story "it retries" of `TestAProgramGetsAGapAtAnEditThatAnotherSpaceHasLost`, in `internal/ops/backup`.

**What it costs.** A request that begins with a retry can have its new edits applied before the program hears of the gap, which then comes with the next request.

**Review.** Another model had 960 programs retry unanswered requests after a torn restore, with new edits behind them. None of the 480 that kept their edits lost or doubled one, where 80 lost one on release 0.4. It reached the gap in the middle of a run 25 times, with a job that was moving, and the verdicts so far were right. It found [three faults](retries-of-programs-after-a-torn-restore.md), of which one counts an edit twice.

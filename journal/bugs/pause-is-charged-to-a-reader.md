# A node's pause is charged to whoever was reading or writing

**Found by** an independent check of the promises, which paused a node for 10 s under a reader.

**How it showed.** The node recovered and served others at once, but refused that reader for 32 s. Another was once refused for 310 s.

**Cause.** Reads, edits and checks of migrations were charged the time on the clock, once for each job that was under way. A heavy read was also charged the time for which it stood back for other goroutines.

**Fix.** All of them use `pause.Stopwatch`, which counts no more than the processor time that the whole process has used meanwhile. A read's yields are left out, as an edit's already were.
Counting the thread's own time would be exact, but needs the goroutine locked to its thread across every wait, and two system calls for each small edit. So a job that Go preempts for others can still be charged for their turns.

**Test.** `TestAPauseIsNotChargedToTheJobsThatWereUnderWay` in `internal/budget`.

**Cost.** One system call in each 2 ms, and one for each job that takes longer than that.

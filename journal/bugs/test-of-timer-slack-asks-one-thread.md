# The test of timer slack asked whichever thread it ran on

**Who found it.** A full run of CI on a crowded machine, in which `TestAnIdleCoreDoesNotOversleepBeforeItTakesWorkFromABusyOne` saw a slack of 1 ms.

**The cause** is the test's. A node trims the slack of its idle threads when it starts. One that is started later, or is in a system call just then, keeps a millisecond until the trimming goroutine happens to run on it, [by design](../idle-cores.md). The test had stopped that goroutine, and then asked the one thread that it was on. That explanation is from reading.

**The fix.** The test asks every idle thread, and wants a prompt one for each core. It still fails when the trimming is taken out, and passed 180 runs in twelve copies on three cores.

**Review.** A second model read the change. The test now passes however many threads are late, if two are prompt, where the old one would sometimes have failed. Neither tests the goroutine that trims later threads.

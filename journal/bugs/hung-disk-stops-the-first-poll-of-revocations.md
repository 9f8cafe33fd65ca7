# A node whose disk hung still took a revoked token, after the fix for that

**Who found it.** An independent test of the core, by a model, found the bug. Its script then passed with the first fix, and failed again when every script was played on the merged code.

**How it showed.** One node's disk hangs, and two users are revoked. The second could still read and write at that node.

**The cause.** The first fix moved the writing of the node's copy out of the poll. But the first poll of each epoch also gives the directory any revocations that it lacks, and that step still wrote the copy. If the first revocation came before that poll, the only poller waited for the disk for ever.
A dump of the node's goroutines showed it there. The first fix had no test of its own in the project, and its script passes if the poll comes first.

**The fix.** That step no longer writes the copy. Its other caller does so itself.

**The test** is [`hung_test.go`](../../internal/edge/revocation/hung_test.go), in which a named pipe stands for the disk. The fix costs nothing.

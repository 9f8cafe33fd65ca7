# An acknowledged command could be refused on a word that a replica had given before it applied it

**How it showed.** By reading, and then in tests with scripted replicas. A bug makes a command fail on all three. A hears that of the others, and is slow to store that it has barred the command. Meanwhile C restarts, applies the command this time, answers from it, and loses power before its state is durable. At its next start C saw that A had barred the command, and agreed to refuse it. C did the same if it had barred the command, then applied it on an earlier copy of its disk, and was then put back to the copy with the bar.

**Cause.** A replica that [may have applied a command](replay-refuses-an-acknowledged-command.md) took a bar, on any disk, as proof that it had not. A bar shows only that it had not at some earlier time.

**Fix.** Such a replica now gives its word in none of the three ways: after it has failed, while it doubts the entry, or by a bar on its own disk. It goes on only if another has refused the command, which needed the word of all after their bars, or if an operator says so.
A further round of questions before each bar was considered. It would not have covered a replica that is demoted in that moment, or an old disk.

**Test.** `TestAReplicaThatMayHaveAppliedACommandPromisesNothingInItsDoubt`, `TestAReplicaThatMayHaveAppliedACommandDoesNotStandByABarOnItsDisk` and `TestACommandThatMayHaveBeenAcknowledgedIsNotRefusedOnReplay` in `internal/shard/space/fault_test.go`.

**Cost.** Availability. If a voter restarts, or comes back from a restart and regains its vote, after one replica has barred a command and before any has refused it, which usually takes a second or two, the shard [waits](refusal-waits-for-a-voter.md) for `cluster abandon`. A fixed release does not end that wait. The stages that replicas report to each other have one more value.

**Review.** A second reader took out each of the three parts, and a test failed each time. They then went through the argument with replicas that are paused, demoted, put back to older disks or abstaining between two questions. The three parts held. The older claim that a start always finds a bar [did not](refusal-on-one-round-of-words.md). No real node was restarted in the window.

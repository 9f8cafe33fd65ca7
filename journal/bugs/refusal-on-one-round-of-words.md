# A replica that had lost its vote could refuse a command on a word that no longer held

**How it showed.** By reading, and then in a test with scripted replicas. It has not been seen on real nodes. A command fails on A, B and C. A and B bar it, and C is slow to store its bar. A asks B, and is paused for long enough to lose its vote.
B is put back to a disk from before its bar. Its fence need not hear from A, and C has barred nothing yet, so B applies the command and may acknowledge it. A wakes, asks C, which has now barred it, and refuses the command.

**Cause.** The argument in `replica/refusal.go` took it that a replica which starts again hears from whoever relies on its word. That holds only for voters, and the others are asked one at a time.

**Fix.** A replica that has heard that all have barred a command asks them all once more. Each then gives its word after every decider has barred the command, so any later start finds a bar.

**Test.** `TestACommandIsNotRefusedOnAWordFromBeforeAllHadBarredIt` in `internal/shard/space/fault_test.go`. The simulator cannot show it, since it asks all the deciders at one instant.

**Cost.** One more round of questions before each refusal. That adds a few milliseconds to the time in which a restart makes the shard [wait for an operator](refusal-on-an-old-word.md).

**Review.** A second reader saw its test fail without the fix. They also took out, one at a time, the checks that every replica has answered, has reached the stage, and has failed at the same point. A script caught each. They did not try real nodes.

# A replica whose state was replaced by an older copy could refuse a command that it had applied

**How it showed.** By reading, and then in a test. A sound replica that is slow to apply asks for a copy, and gets one from a replica that is slower still. It then applies some commands again. If a bug made one of those fail, it would agree to refuse it, although it may have acknowledged it.

**Cause.** It [remembered how far it may have applied](replay-refuses-an-acknowledged-command.md) when its state was damaged, but not when a sound state was replaced.

**Fix.** It does so then too.

**Test.** `TestAReplicaRefusesNothingThatItAppliedBeforeACopyTookItsStateBack` in `internal/replication/replica/refusal_test.go`.

**Cost.** None, unless such a command fails. The shard then waits, as it does after a restart.

**Review.** Its test fails without the fix. A second reader looked for a shard that the fix leaves waiting, in 200 new seeds of the simulator from 4,830,000 on, with 4,313 copies. None failed.

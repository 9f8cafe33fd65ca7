# A late edit could grow too large to deliver, and block its writer for ever

**How it showed.** An edit gave 4,096 positions, and its record had moved 240 times. It never got a verdict, and the record could not be erased.

**Cause.** Each move makes a position ten bytes longer, and nothing bounded the command that carried the edit.

**Fix.** A delivery takes no further edit once it has 1 MiB, and a way ends once its edits have 3 MiB. A single edit that outgrows 3 MiB is rejected
as `too_large`, and kept.

**Test.** `TestALateEditThatGrowsOnItsWayGetsAVerdict` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** With both limits lifted, the test fails. Nothing else was run against it.

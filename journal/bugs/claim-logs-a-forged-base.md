# A claim let a writer put a value of the wrong type into the log

**How it showed.** A forged edit moved a part out of a job that had gone to another space. It also wrote that job's array over a base which held a string among the objects. The new space logged that base as a value.
A review of [the fix that brought claims](item-move-is-split-between-spaces.md) found it.

**Cause.** A claim writes what its author saw, which is the base. A value is checked when it arrives, but a base only where it is used.

**Fix.** A base that its slot cannot hold gets no claim.

**Test.** `TestABaseOfTheWrongTypeIsNotClaimed` in `internal/shard/space/items_away_test.go`.

**Cost.** None.

**Review.** Its test fails with the fix undone. By reading, the whole base is now checked against its slot's type. The server survived [384 other forged bases](plain-namesakes-panic.md), but we did not search their logs.

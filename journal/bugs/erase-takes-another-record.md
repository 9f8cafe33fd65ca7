# An erasure destroyed an unrelated record, and spared the one that was meant

**How it showed.** A job went from space a to b and c, and b got another job with its id. An erasure that named a answered 200. The job in b was gone, and the one in c was intact.

**Cause.** The erasure asked each space about the bare id, and followed an address only if no record had it.

**Fix.** It carries the position at which the record arrived, and follows the first departure after that, whatever has the id now. If that departure has been forgotten, or the record has expired and another has its id, the erasure is refused. A space also notes whether it had the record that it erased. So a repeated request never goes on to an earlier namesake, and a space that only tidied up after another's erasure does not claim that its own record is gone.

**Test.** `TestAnErasureTellsARecordFromItsNamesake` in `internal/shard/routing/erase_test.go`.

**Cost.** An erasure can be refused with 422. The row of an erased id has a second value.

**Review.** The way back from an erased record was tried with ids that several records had had. It went by the id alone, and [now names the record](erasing-a-namesake-that-moved-in.md).

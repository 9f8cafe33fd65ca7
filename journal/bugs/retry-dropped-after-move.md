# A retry was acknowledged and dropped after its record had moved

**How it showed.** A launch's first edit to one space was rejected and retried. The record moved. The launch's first edit to the new space was rejected and retried too. The verdict was `applied`, and nothing was written.

**Cause.** A ticket was the launch plus the edit's number. Each space numbers a launch's edits from 1, and a record takes its marks along, so two edits had one ticket.

**Fix.** A ticket is now relative to the space that uses it, as an edit's number already was. A move and a forwarded edit shift it by the tags of the two spaces. A kept edit remembers the space that it was sent to, so an admin's repeat has the same ticket as its device's. The tickets that devices have stored stay valid.

**Test.** `TestTheTicketsOfTwoSpacesAreNotConfused` and `TestALateEditThatIsRetriedAndAppliedAgainCountsOnce` in `internal/shard/space/again_test.go`.

**Cost.** A kept edit has an optional last field.

**Review.** With tickets left as they are by a move, the test fails. Nothing else was run against it.

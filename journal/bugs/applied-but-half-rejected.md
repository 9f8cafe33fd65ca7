# An edit was answered `applied` although half of it was rejected

**How it showed.** One offline edit wrote notes on two jobs. One had moved, and been deleted in its new space. The verdict was `applied`, and the device dropped the notes, which were in no record.

**Cause.** The old space rejected a forwarded edit only if every part of it was rejected.

**Fix.** Such an edit is now rejected as `partly_applied`, with the new space's reason and the records of the rejected part. The verdict is stored, so a repeat gets the same one; but a run gets no answer if it asks for more ids than it could itself have held. Both clients keep the rejected ops, and go on showing the others until the feed has them. A retry repeats only the rejected ops. The history checker now demands this verdict.

**Test.** `TestAnEditThatIsRejectedInPartSaysWhichPart` in `internal/shard/space/again_test.go`, `TestADeviceKeepsThePartOfAnEditThatANewSpaceRejects` in `client/move_test.go`, `TestMoves` in `internal/edge/api/move_test.go`, and "a device keeps the part of an edit that a new space rejects" in `js/client/test/moves.test.ts`.

**Cost.** A new code, and an optional last field in the Verdicts frame and in an HTTP verdict.

**Review.** Its HTTP test fails on the old code, as it should. So does the test of the bound on repeats, once the bound is taken out. The model passes on 600 seeds with no excuses.

# A late edit wrote to another group's record under the permission of an edit with the same number

**Found by** an independent test of the core, by a model.

**How it showed.** A contractor's job had moved to the office's space. She changed her app's queue so that two edits had one number. The first also wrote the office's invoice, and was applied.

**Cause.** A carrier files each `Visit` under a writer and a number, which the device chooses. The second edit's visit replaced the first's. The leader checked only the seat of the first record, and took `Allowed` on trust for the rest.

**Fix.** A push in which two edits have one space, writer and number is refused as malformed, so within a push a number now names one body. The leader also checks that a visit names every record that its edit writes, and otherwise has the carrier look again. Either check alone stops the story. The special case for weaves with a repeated number is gone.

A digest of the body in each visit was the other option. It needs a new field in the survey and in the visit, and protects nothing more: the permission is about records, and the leader can compare those directly, even when the carrier is a node of 0.4.

The other things that a carrier files by number were read: the verdicts that it carries home, and those that a gateway keeps for a device that has not heard them. Both only repeat a verdict to the same subject, and permit nothing.

**Test.** `TestAnEditCannotBorrowThePermissionOfAnotherWithItsNumber` and `TestALeaderAppliesAVisitOnlyToTheRecordsThatItNames` in `internal/shard/routing`.

**Cost.** A push of several runs has their numbers sorted once. A late edit costs the leader one small map.

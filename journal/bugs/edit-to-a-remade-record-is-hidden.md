# A device hides its pending edit to a record that another writer's create has made again

**How it showed.** In the promise check's run of restores, with seed 9103. In three reads over 2 s, just after a restore, a device did not show its own edit to a drug whose id several writers create. The final state was right.

**Cause.** The edit names [the identity](positions-cannot-tell-namesakes-apart.md) of a lost record, and the download brings one with another identity, so the device takes that for a namesake.
The server knows that the second create would have merged with the first, and applies the edit. No download said so. We did not trace that run, but a scripted server shows the same, and also that a form which was open on the lost record is refused.

**Fix.** When the server logs such a create, it adds how far an editor must have read for the record to take its edits. The record keeps that number, so both clients apply the server's own rule to a pending edit and a pending child, and the SDK to a form.
A pending create of a record that its author already had goes to whichever has the id, if the space has never had another. So the server also marks a record that takes its id from one that has left, and devices show such a create on any that has no mark.
[A record that has moved since](pending-edit-is-hidden-where-a-device-cannot-tell.md) still hides the edit.

**Test.** `internal/shard/space/remade_test.go`, `TestAPendingEditToALostRecordShowsOnOneThatWillTakeIt` and the test after it in `client/restore_test.go`, and the tests from "brings a job that takes the edits to a lost one" to "a second create of a lost job" in `js/client/test/restores.test.ts`.

**Cost.** A record that has been made again after a restore grows by about 6 bytes, and its create by about 4. A namesake grows by 11. In a space that any record has left, each create takes two more lookups. With the fixes beside it, the SDK's core grows by several hundred bytes.

**Review.** With the SDK and a scripted server, the pending change and photo stayed on show through a further create, a colleague's write to the same field and a second restore. They did not show on a namesake that came after the remade job had left.
We found nothing. We did not repeat the run of restores.

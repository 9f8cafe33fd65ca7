# A change shows on a namesake, between the log's refusal of its create and the verdict

**How it showed.** In `make promises-restores-5 SEED=9966`, as D49 in six reads of one device. It had changed a job whose create it was sending again after a restore. The log refused that create, and the cluster was lost before the verdict came. For four seconds the device showed the change on another job with that id. Nothing stored was wrong.

**Cause.** [An earlier fix](edit-is-hidden-after-its-create-is-rejected.md) shows the edits on top of a rejected create on the record that has the id, unless the id was taken. It did so as soon as the log had refused the create. But only the verdict says that an id was taken.
A change on top of a create that met a record across a partition showed on that record in the same way.

**Fix.** The log's refusal counts only for a create whose id cannot have been taken: one that is not from before a restore, in a collection with no partition or filter. For any other, both clients wait for the verdict.

**Test.** "a change on top of a create from before a restore stays off another job when the log refuses that create" and the test after it in `js/client/test/restores.test.ts`, and `TestAChangeStaysOffAnotherRecordWhenTheLogRefusesACreateFromBeforeARestore` in `client/restore_test.go`.

**Cost.** If such a create is rejected on another ground, the changes on top of it are hidden from the log's refusal until the verdict.

**Review.** The tests of both clients fail with the fix undone. In 1,200 random stories the log's refusal and the verdict came in either order, among colleagues' creates, departures and downloads. After either, no change showed on a record that it would not reach. Those stories had no restore and no partition.

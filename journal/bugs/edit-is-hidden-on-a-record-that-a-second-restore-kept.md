# A device hides its pending edit to a record that was made again between two restores

**How it showed.** In the promise check's run of restores on five nodes, with seed 9966, as P1 for three seconds. A restore had lost a record, a colleague's pending create had made it again, and another restore had followed. The final state was right.
The run's record was not kept, and a second run of that seed did not show this. A scripted server with that story shows it every time, if the second backup has the record and ends before the position that the edit's author had read.

**Cause.** The record said that it takes the edit, and the server applies it. But the device also asked whether a restore had brought back a record that the author had seen leave. It compared the author's position with the end of the second backup, which is in another history.

**Fix.** Neither client asks that of a record which says that it takes the edit. If the author had seen it leave, the edit is to one that has taken its id. The edit says so, and no other record then stands in for its own.

**Test.** "such a job shows those edits if a second restore has it in its backup" in `js/client/test/restores.test.ts`, and `TestAPendingEditToALostRecordShowsOnOneThatASecondRestoreHasKept` in `client/restore_test.go`. The server's side is `TestAnEditToALostRecordReachesOneThatWasRemadeBeforeASecondRestore`.

**Cost.** By reading, a device can now show such an edit until the server rejects it, in two cases. One is a create from a third history. The other is a remade record that was then deleted and expired, if its id was used again and the backup is older than all of that.

**Review.** The tests of both clients fail with the fix undone. Both cases in the cost were real: the first had the server reject edits that it should have applied. [Both are fixed](positions-of-two-histories-are-compared.md).
Random stories of four histories now compare what a device would show with each verdict, and 1,500 of them found no difference.

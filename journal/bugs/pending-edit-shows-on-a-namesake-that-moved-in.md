# A pending edit shows on another record with its id that has moved in

**How it showed.** In the review of [an earlier fix](pending-edit-shows-on-a-namesake.md). Ana's edit to a job was pending when the job moved away, and another with its id moved in. Her tablet showed the edit on that one until the verdict. The server gave it to the right job.

**Cause.** A device is not told whether a record that arrives is the one that left, and on that one the edit must show.

**Fix.** A record has an identity on devices: where and when it was created. A device works that out for a record that has never moved, and the body of any other holds it. When a record leaves, each pending edit to it notes its identity, and shows on no other record with the id.
That also holds in another space, and if the device learns of the departure from a download, where the earlier fix did nothing.

**Test.** "a pending edit does not show on a namesake that has moved into" in `js/client/test/moves.test.ts`, and "a pending edit does not show on a namesake that a download brings" in `js/client/test/restores.test.ts`.
In Go, `TestAPendingEditDoesNotShowOnANamesakeThatHasMovedIn` and `TestAPendingEditDoesNotShowOnANamesakeThatADownloadBrings`.

**Cost.** Format: 9 bytes in each record that has moved. A download reads the records of pending edits twice more. If a side of a conflict is kept while its record is not on the device, that edit shows only once it is applied, since its identity is not known.

**Review.** On a real node we played random tours of a job through three spaces, 24 with the SDK and 40 with the Go client. The device followed two of the spaces, and changed the job and gave it photos while its queue was held up.
In half of the tours, a namesake could be created where the job had been. After each move the job showed all of those edits, and the namesake none. No namesake moved in these tours, and none had a restore.
An edit that was made [just as its record left](edit-made-as-its-record-leaves.md) got no identity, which has since been fixed.

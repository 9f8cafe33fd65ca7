# An edit to a record that release 0.1 had moved could not return after a restore

**Found by** an independent test of restores.

**How it showed.** A job moved in 0.1 after the backup, and Cy changed it. After the restore the move was repeated, but his edit and its retry were rejected as `record_missing`.

**Cause.** His device named the job by a home that stands for the lost move. In the restored cluster it has an ordinary one.

**Fix.** In a cluster that has been restored, such a home that the space does not know means the record that has moved there under that id.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** The edit waits until the move is repeated, since the device does not know the job's first space. If another record with that id is moved there instead, it gets the edit.

# A new record that was held steady was taken to have left its space

**How it showed.** In the review of [an earlier fix](new-steady-record-is-taken-for-its-namesake.md). Under `steady()`, Ana created a job with no values and changed it. A transaction that changed both it and a later job was then refused
with "one record has left the space, and another has come since", although nothing had moved. So it was if a colleague's create of the same id came first.

**Cause.** The SDK decides once, when a record with the id is first stored, whether it is the held one. It looked only for the device's own writes in it, and the record had none yet.

**Fix.** It is also the held one if the log has brought it, and the device has a pending edit to it that knows of no departure. A download may have skipped a departure, so there the SDK still needs one of its own writes, and otherwise refuses such a transaction until `steady()` ends.

**Test.** "a new job that is held steady is first stored by" in `js/client/test/restores.test.ts`. What is left is "a new job that is held steady is known in a download that has none of its author's writes", which is expected to fail.

**Cost.** A space's row on the device has the cursor of its last download.

**Review.** The create, its departure and a namesake were brought by the log while one commit was held up, in an empty space and in another. The next edit under `steady()` still claimed a position from before the departure. The refusal after a download is now a known issue.

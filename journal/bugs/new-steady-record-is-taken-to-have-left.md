# A new record that was held steady was taken to have left its space

**How it showed.** In the review of [an earlier fix](new-steady-record-is-taken-for-its-namesake.md). Under `steady()`, Ana created a job with no values and changed it. A transaction that changed both it and a later job was then refused
with "one record has left the space, and another has come since", although nothing had moved. So it was if a colleague's create of the same id came first.

**Cause.** The SDK decides once, when a record with the id is first stored, whether it is the held one. It looked only for the device's own writes in it, and the record had none yet.

**Fix.** A first fix took it for the held one if the log had brought it, and still refused such a transaction after a download, which may have skipped a departure.
Now a pending create [has an identity](positions-cannot-tell-namesakes-apart.md), and the held record is the one that has it, however that has come. The SDK no longer guesses.

**Test.** "a new job that is held steady is first stored by" and "a new job that is held steady is known in a download that has none of its author's writes" in `js/client/test/restores.test.ts`.

**Cost.** None.

**Review.** The create, its departure and a namesake were brought by the log while one commit was held up, in an empty space and in another. The next edit under `steady()` still claimed a position from before the departure. That review was of the first fix.
The second fix's test fails without it. It holds if a colleague's create comes first. With 34 creators [the transaction was still refused](crowded-record-hides-a-pending-edit.md), which is fixed.

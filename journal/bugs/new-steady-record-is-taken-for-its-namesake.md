# An edit to a new record that was held steady changed its namesake

**How it showed.** In the review of [an earlier fix](edit-to-new-steady-record-reaches-a-namesake.md). Under `steady()`, Ana created a job and changed it. It moved away, another took its id, and she changed that one in another tab.
Her next edit to the job on her screen went to the other one, and nobody was told.

**Cause.** At each edit, the SDK took the record with that id for the held one if it had any write of the device's.

**Fix.** It decides that once, when a record with the id first reaches the store. From then on the held record is known by its place of birth, as any other is.

**Test.** "a new job that is held steady gets its edits after it has left" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** We had the record first stored with none of the device's writes: by a create with no values, by a colleague's create, and by a download. With no namesake at all, [a transaction was then refused](new-steady-record-is-taken-to-have-left.md). That is fixed for the first two.

# An erasure empties a record's log in an earlier space before that of its children

**How it showed.** In the promise check's main run, with seed 9001. A device that was catching up showed three photos without their job in one read. The job had been in that space several times, had last left it for another, and was being erased.
The space announced the erasure of 18 records, and 1.2 s later that of five more, among them those photos.

**Cause.** An erasure comes back to a space from each space to which the record has gone from there. The first visit came from where the job had gone after an early stay, and took only the children that had gone along that time.
But it redacted all of the job's stays. `withDescendants` leaves out the later children, since they have left for another space. Until the second visit, the log has their arrival or create, and a purge in place of the job's.
A purge in a move's change leaves no [tombstone](erased-record-leaves-children-on-show.md), and a device takes such an arrival for a departure, so it withholds nothing either.

**Fix.** The log cannot always lose a child with its parent, since a child that was given another parent stays in it for good. So both clients now keep a tombstone for an emptied arrival too.
Only a record that is in a space can leave it, so a move's purge of one that the device lacks is such an arrival. The record's departure, or its erasure, then removes the tombstone.

**Test.** `TestNoChildShowsWithoutAParentWhoseArrivalHasBeenErased` in `client/purge_test.go`, and "shows no child of a record whose arrival has been emptied" in `js/client/test/erasure.test.ts`.

**Cost.** None.

**Review.** We read both clients, and each place where the server logs a purge, for a tombstone that is never removed and would hide a later namesake. A move purges only records that were in the space, so we found none. We ran no new case.

# An erasure empties a record's log in an earlier space before that of its children

**How it showed.** In the promise check's main run, with seed 9001. A device that was catching up showed three photos without their job in one read. The job had been in that space several times, had last left it for another, and was being erased.
The space announced the erasure of 18 records, and 1.2 s later that of five more, among them those photos.

**Cause.** An erasure comes back to a space from each space to which the record has gone from there. The first visit came from where the job had gone after an early stay, and took only the children that had gone along that time.
But it redacted all of the job's stays. `withDescendants` leaves out the later children, since they have left for another space. Until the second visit, the log has their arrival or create, and a purge in place of the job's.
A purge in a move's change leaves no [tombstone](erased-record-leaves-children-on-show.md), and a device takes such an arrival for a departure, so it withholds nothing either.

**Fix.** None yet. A visit should take the children of every stay that it redacts, or redact only the stays that it has come for.

**Test.** `TestAnErasureLeavesNoChildInAnEarlierSpacesLogWithoutItsParent` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.

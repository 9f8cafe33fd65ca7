# Kotlin dropped the nulls of an entry that was put back or moved

**Who found it.** An independent test of the clients and connectors, by a model. The case of a form is probably new since release 0.4.

**How it showed.** A photo was taken off a job, its caption was cleared, and it was put on a job again. The old caption was back, untold.

**Cause.** The nulls of a new entry are left out, since a field may start from a formula. Any entry that the form had not shown was taken for new.

**Fix.** An entry is new only if the device has none with its id, even a removed one. A typed create takes such an entry from the whole record, which the host already sends. Both are in the port, and so hold for Swift too.

**Test.** `TestAnEntryThatIsPutBackLosesAValueThatItsUserHasCleared` in [create_test.go](../../client/native/create_test.go). The tester's Kotlin app passes too.

**Cost.** Two look-ups for each new entry that has an id.

# A Go app that put an entry back destroyed a newer version's values, and dropped changes to its lists

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too.

**How it showed.** An old app removed a step, and its next save put that back unchanged. 95 minutes became 60, and a text that the app could not read became null, with no conflict. If the step had lost or reordered some of its own checks meanwhile, it came back with the old ones.

**Cause.** The entry was restored and then created again. A create of a record that is not on show writes every field, and only adds to its lists.

**Fix.** A device restores the entry, and updates it with what differs from the removed one, as the SDK does. A program's write is lowered as before, since the leader already leaves out what it only sends back.

**Test.** `TestAnEntryThatIsPutBackChangesOnlyAsItsUserHasChangedIt` in [put_back_test.go](../../client/put_back_test.go). The tester's 450 random stories of nested forms then ended with the saved values. One had a needless conflict of a kind that the tester had seen before.

**Cost.** None. Such edits are smaller.

**Review.** An independent test, by a model, played stories of entries that are cut, pasted and added again, in both clients, on release 0.4 and on this code. Hidden values, nested lists and a late addition to a sum held. It found that [two who add an entry again each took its old sum away](go-takes-a-removed-entrys-sum-away-twice.md).

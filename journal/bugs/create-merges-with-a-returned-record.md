# A pending create merges with a record that its author saw leave, if that comes back first

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** As D49, in [the same run and story](create-overwrites-a-returned-record.md) as a loss that has been fixed. The new job and the one that has come back become one, and the device's edits to the new one go to that.

**Cause.** A create changes whichever record has its id. Only after a restore is it rejected if that is one which its author saw leave.

**Fix.** None yet. We built the test for this case on the server, and use it to make the create's writes conflicts. We did not build a rejection on it, since it also holds for a device that never knew the first record, whose create is an ordinary race and must merge.
A device knows which it is, but sends that only after a restore. To send it always, and to reject the edits on top of such a create, would change both clients and the protocol.

**Test.** `TestACreateStaysApartFromARecordThatItsAuthorSawLeaveAndThatHasComeBack` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.

# The Go client could not make a rejected edit again safely

**How it showed.** An app passed a rejected edit's `Ops` to `Space.Edit`, since it had no other way. Through a lens, that removed a colleague's item and turned 15 + 2 into 12, with no conflict. If an admin had applied the edit already, the sum counted it twice.

**Cause.** The new edit [claimed to have seen everything](go-form-undoes-a-colleagues-write.md), and nothing told the server that it was the same edit.

**Fix.** `Client.Retry` does what the SDK's `retry` does. In one commit it dismisses the rejection, and queues its ops with their old version and cursor, and with the ticket by which a space applies an edit once. Ops that are passed to `Space.Edit` now merge by their bases, but are still a second change, and the documentation says so.

**Test.** `TestARetryMergesAsTheEditWouldHaveAndTakesEffectOnce` in `client/forms_test.go`.

**Cost.** A rejected edit in the store may have `outdated`, which says that a restore has come since. The SDK works out whether a later change has brought a rejected item along, and the Go client does not. If the array has the item's id with other values, the retry is a conflict. An item with no id may then be added a second time.

# The Go client could not make a rejected edit again safely

**How it showed.** An app passed a rejected edit's `Ops` to `Space.Edit`, since it had no other way. Through a lens, that removed a colleague's item and turned 15 + 2 into 12, with no conflict. If an admin had applied the edit already, the sum counted it twice.

**Cause.** The new edit [claimed to have seen everything](go-form-undoes-a-colleagues-write.md), and nothing told the server that it was the same edit.

**Fix.** `Client.Retry` does what the SDK's `retry` does. In one commit it dismisses the rejection, and queues its ops with their old version and cursor, and with the ticket by which a space applies an edit once. Ops that are passed to `Space.Edit` now merge by their bases, but are still a second change, and the documentation says so.

**Test.** `TestARetryMergesAsTheEditWouldHaveAndTakesEffectOnce` in `client/forms_test.go`.

**Cost.** A rejected edit in the store may have `outdated`, which says that a restore has come since.

**Review.** The first case keeps the colleague's item and reads 17. Ops that are passed to `Space.Edit` after an admin has applied them still count twice, as the documentation says. A retry was then tried after a later change to its item, with and without a key, in both versions. It [undid that change or doubled the item in silence](go-retry-undoes-a-later-change.md), which is fixed.

# Each upsert added another copy of an item that a filter hid

**Found by** an independent test of the back office.

**How it showed.** The row was called bad, yet old apps showed one more cancelled visit after each run.

**Cause.** The item was never on show, so each run sent it again, and the server copied it.

**Fix.** The import works out the list's condition for each item that it would write. If the item would be hidden, the row is bad and nothing is written.

**Test.** `TestARowIsBadIfAFilterWouldHideItsItem` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** A first import of such a row used to succeed. It now needs a version that shows the item.

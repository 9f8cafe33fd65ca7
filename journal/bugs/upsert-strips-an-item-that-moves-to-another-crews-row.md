# An upsert stripped an item that moved to a row of another space

**Found by** an independent test of the back office.

**How it showed.** The visit was deleted with its note, and the other crew got a bare one, with exit 0.

**Cause.** Moves were looked for only within a space.

**Fix.** Both rows are bad. The server cannot move an item alone between spaces. A copy would lack what the version cannot see, and the same id in another space may be another item. Refusing only the row that drops the item would not do, since a second run would find the copy in place.

**Test.** `TestAnItemDoesNotMoveToAnotherSpace` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** Once an upsert to several spaces has met an existing record, it holds each row with a new item in memory until the end.

# The laws of restores that changed

| Test | Old | New | Reason |
|---|---|---|---|
| The judge of `model/resolve/lifecycle_test.go` | A returning write gives way to a keep that was first applied after it | It stands if it came after the keep's conflict | The keep had given way to it before the restore |
| The same | An op with no first position is later than every returning one | It gives way to one whose author may have read it in the lost history | [It undid their work](returning-edits.md#one-order-for-each-pair) |

The judge still requires one exact value for each field, and a conflict for each loser whom the winner had not seen.

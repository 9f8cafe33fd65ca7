# An ordinary move out of a busy array was rejected

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** A job had 1,000 parts, and colleagues changed 20 of them offline. A move of another part was rejected as `too_large`, and kept. So it was with 200 parts and 100 changes. A review of [the bound on a relocation](relocation-holds-a-shard.md) found it.

**Cause.** Each racing write merges whenever the array is folded, so the fold passed the bound. The server then could not tell whether somebody had removed the item, which the move would have brought back.

**Fix.** None yet for the cases below, and a fix for any other. Once the steps are spent, the server reads the cells from the last backwards, and decodes only the items in which each differs from its base (`model/lens/skim.go`).
If that shows that the item is still there, and that it replaces no namesake, the move is applied as it was sent. To raise the bound would have broken P17, and would only have put the limit off.

Beyond the bound a move is still rejected and kept if a colleague has moved or removed that very item, or if the racing writes and their bases pass 10 MB. If the items have no key, it is also rejected
if a colleague has changed it or has moved any other item, or if another item has the same content.

**Test.** `TestAnOrdinaryMoveOutOfABusyArrayIsApplied` in `internal/shard/space/items_test.go`. `model/lens/skim_test.go` has both sizes, with ids, with a key and with none, and shows that a removed item is not brought back.
`TestAnItemWithNoKeyMovesOutOfABusyArrayThatAnotherHasLeft` in `model/lens/known_test.go` is expected to fail.

**Cost.** An edit may take a quarter more steps, or about 40 ms. Such a move is not relocated, so an unseen change to its item is a conflict, and [an amendment does not repair it](amend-misses-a-moved-item.md).

**Review.** The first test fails without the fix. We played 120 random histories on a job with 300 parts and 45 racing writes, with ids, with a key and with none. Old and new apps, synced or not, changed or removed the moving part up to four times, before and after the others' writes.
Each move was rejected, or listed a conflict, or left every part as it had been but for that one's job. We did not try a lens that converts the items, or measure the time.

# A write to an unwrapped field silently overwrote the second item

**Found by** a review of the causes of silent losses, which predicted it.

**How it showed.** A field showed the first of a list's inspectors. A colleague removed that one, and a program with an earlier `seen` corrected the name. The second inspector was overwritten, with no conflict.

**Cause.** The cursor had reached the second item's create, so its value counted as seen, although the field never showed it.

**Fix.** The first item of [the record as the program knew it](stale-array-quietly-brings-back-a-removed-item.md) takes the write, as it would on a device, so the second stays and the writer has a conflict with the remover. My first fix did that for a write with a base too. That failed three tests of what the HTTP guide promises, so such a write still goes to the item that is first now, with a conflict.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None beyond that of reading the past.

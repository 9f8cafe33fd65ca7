# A rejected change comes along with its item after a move or an upgrade

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In attempts to break [the fix for a rejected change that came with its item](rejected-change-comes-with-its-item.md). Offline, Ana adds a part, changes its quantity, and changes its bin, and the first two edits are rejected.
If the job has moved meanwhile, or her app was upgraded to another form of the array before the third edit, the part is stored with the rejected quantity. Her device keeps both rejected edits.

**Cause.** The server finds the rejected change by the marks and the kept edits of the space that decides the third edit, and in the slot that it writes. After a move, those can be in the space that the job has left. After an upgrade, they are of another slot.
There are none if the rejected edit was over the quota for kept edits. And to bound its work, the server compares no edit whose values and bases pass 64 KiB, and reads back through at most 256 KiB of kept edits.

**Fix.** None yet. The marks in `internal/shard/space/carried.go` were built for this bug, and close it within one space and one slot. These two cases were run against them, and still fail.
For an upgrade, a space could mark each later form of the item too, where its id does not depend on its content. For a move, the first space would have to rewrite the write before it forwards it, although it cannot tell whether the record has the item.

**Test.** `lab/bugs/rejected-change-comes-from-afar.test.js` has both cases, and is expected to fail.

**Cost.** None.

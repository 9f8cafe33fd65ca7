# A late change to an item with no key can go to a similar one, and nobody is told

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the same histories as [another fault](change-goes-to-an-item-added-in-the-same-backlog.md). An old app removed a part and added a similar one, in an array that no new app had written. A new app's unseen change to the first went to the second.
And a colleague changed two values of a part, and added one that was more like the first as it had been. An old app's unseen change went to the new part. Neither was a conflict.

**Cause.** An item with no key is taken to be the one with which it shares most. Until a new app writes the array, its id changes with its content too.
The server's [counts of removals](old-change-goes-to-a-similar-item.md) tell a replacement from a correction only for an old app's write, and the second story has no removal.

**Fix.** None yet. We made the counts apply to a new app's write too, wherever they say surely that its item has been replaced. Of 8,000 random races, that mended 10 that had been wrong in silence.
But five others became so, and about 40 that had been right became wrong with a conflict. An old app's correction is counted as a replacement if two writers have removed one item, and the repaired write has no base, so the author's next edits no longer merge. We did not keep it.
In the second story the counts have nothing to go by, and we built nothing. A `key` in the `extract` step avoids both.

**Test.** The two tests in `model/lens/known_test.go` whose names have "LateChangeSpares" are expected to fail.

**Cost.** None.

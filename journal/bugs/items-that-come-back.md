# Items that come back

The check of ordinary use found three silent errors with one root: when a removed item came back, the server forgot what others had wanted of it.

**A return counted as a reordering.** Bo adds Pipe before Valve, which Ed has removed, and Cy's `keep` brings Valve back. A wish ignores any item that was placed without its author's knowledge, so Bo's no longer counted, and Valve came first.
We first took it for a fault of restores (seasons 70009.2 and 70008.2). It needs none. The judge drops a pair once either item is out of sight, and only a recovery, during which it does not look, hid that from it.

| Option | Result |
|---|---|
| Treat a kept item's return as its birth, so that it keeps its old wish | It missed kept lists, and the old wish overrode the former place: 3 of 1,500 random histories had a needless conflict about order |
| A placement moves an item only if its author had the item on show | Chosen. None of those 1,500 histories has such a conflict |

**A lost removal left no trace.** Di's removal is undone, and she is told. A colleague's list takes the item out again, so she dismisses the conflict. When the item came back once more, only the colleague was told.
One could say that she had been told already. But she dismissed that conflict because the list was as she wanted it, and the author of an addition was told each time. So the removal now stays as an overruled claim.
The cost is a second conflict for a user who still has the first.

**A late list ignored the order of the items that it brought back** (season 70008.8). It gave way only to later placements of items that were present. It now asks again once they are back.

## Two more from the next runs

**A move that returned from a restore undid the move back** (72002.17). The later move had returned first, and found the item at home. The earlier one is now a stray, although that conflict is needless if the later mover had seen it.

**An amendment undid a `keep`** (72001.4, and probably the `conflict_closed` of 70009.1). A digest covers the parts of a slot only if that has a lens, and the repair asked today's catalog. So every conflict from before the amended lens seemed to have changed. It now asks the catalog of the op's own time.

We also tried to make a cut phrase follow each of its words to wherever a colleague has it. That passes law seed 702124, but it removes a word that may have been typed anew, which `TestCorners` forbids. To keep the word and open a conflict loses less.

**A lost order left no trace either** (season 70005.3). An item has one wish, which the winner's replaced. So a reordering that is undone with a conflict now stays as a claim, with the items that it had passed.
A bare claim, as for a removal, would not do: an item has many places, so its author would be told even if her order had never come back.

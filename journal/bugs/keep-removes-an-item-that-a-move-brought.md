# To keep a bystander's change removes an item that a move has brought

**How it showed.** While [another violation](old-app-overwrites-what-its-move-brought.md) was reduced. Offline, Ana gives a saw from job b to job a, and then changes its state. Bo has changed that state, and also that of a drill in job a, and syncs first.
He rightly gets a conflict over the saw. He gets a second one over job a, although his change to the drill stands. `keep("lost")` on that one removes the saw, which is then in neither job.

**Cause.** Her move arrives with Bo's state, so her next write to job a clashes with her own cell. The clash is blamed on the only write to that job which she had not seen, which is the one to the drill.
That write is from before the move, so its array lacks the saw, and `keep` takes this for a removal.

**Fix.** `keep` now also reads the array as the winner met it. An item that was there and that the loser's array lacks was not removed by the loser, and a field that stood as the winner saw it was not fought over.
That also stops `keep("lost")` from undoing the winner's own earlier edits. [Another fix](old-app-overwrites-what-its-move-brought.md) has since ended the needless conflict, unless the bystander writes between her two edits. To keep either side of it then changes nothing.

**Test.** In `js/client/test/items.test.ts`, "to keep the changes that lost to a mover leaves the item that was moved" and "to keep the lost side leaves what the winner's earlier edits have done".

**Cost.** None.

**Review.** In [the runs with three versions](keep-removes-an-item-with-no-key.md), movers also changed their items, and `keep` removed no item that a move had brought.

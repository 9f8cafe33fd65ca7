# A restore or a hold changes the order of racing additions to an array

**Found by** the twin stories, once they compared the order of lists.

**How it showed.** Ana and Bo each added a check, unseen by the other. After a restore Bo reconnected first, and the two had changed places. Nobody was told.

**Cause.** An addition goes as late as its author's order allows, so of two that race, the one that arrives last stands last.

**Fix.** A late op that adds or reorders an item replays its placements and those of all later ops in their turns, and takes the places that this gives its own. We first kept the whole replayed order. The laws of arrays objected, since that moved other people's items.

If two racing additions both returned before the item that stood between them, they could still stay in the wrong order. To move every other item to its side of that one broke the same law on seed 300282. So only later additions that have returned too are moved, and they pass no other item.

**Test.** `lab/bugs/returning-edits.test.js` and `lab/bugs/order-of-return.test.js`.

**Cost.** One pass over the array for each of those ops. It is left out if that would be over 262,144 steps.

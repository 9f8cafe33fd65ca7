# A stale save of a long array stopped its space

**Found by** an independent test at the documented limits.

**How it showed.** A program saved 10,000 items that a colleague had all changed, and the space waited for 47 s. We then raced about 20 kinds of field under ten pairs of sweeping changes, each sent, posted, copied, held and rejected, and kept the lost side. With only 1,500 pieces, several other cases took from 1 to 12 s.

**Cause.** Each of these went over the whole value once for each item: matching a program's base, telling whether a base shows an item's place, keeping many removed items, landing many strays, joining twins, building a conflict about nested items, mending an order, and listing rival words.

**Fix.** Each now uses an index, or makes all its changes in one pass. Three searches have no index, and have a budget instead: recognising items that share all their values with many others, telling the place of one item in a base that has another order, and mending an order.

**Test.** [long_races_test.go](../../model/resolve/long_races_test.go) counts how often each statement runs.

**Cost.** Past those budgets, a change is a stray, a reordering counts as unseen, and items stay where they were first placed. That takes hundreds of contested items in one write.

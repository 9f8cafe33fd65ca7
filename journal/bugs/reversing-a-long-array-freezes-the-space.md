# Reversing a long array froze the space

**Found by** an independent test at the documented limits.

**How it showed.** Ana reversed a route of 15,000 points that the office had reversed. Another edit to the space waited for a minute.

**Cause.** For each item that had been placed, the leader went through all the others. Counting statements showed the same mistake in placing items, in building a conflict's lost side, in its digest, in bringing items back, and in the Go client's list of guesses. Two racing reorderings of only 3,000 items took 5 s.

**Fix.** Placing uses a tree of sums, a lost side is copied once, and the other searches have indexes. In a reordering of more than 512 items, each is compared only with those that stood near it. Beyond a bounded number of passes over a list, the remaining items are placed together.

**Test.** [long_values_test.go](../../internal/shard/decide/long_values_test.go) plays twelve pairs of sweeping changes on a text, a set and two kinds of array, and counts how often each statement runs.

**Cost.** In such a long reordering, whether a colleague's move was undone is judged by the nearest items, of which there are at least 16 on each side.

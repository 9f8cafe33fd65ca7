# The server lists one clash twice, and devices keep the wrong one

**How it showed.** In the promise check's run of clashes, with seed 8115 on five nodes, two devices lacked two of the conflicts that the server listed in episode 33. A new app had moved an item of an extracted array to
another record, and had then changed it, while a colleague changed it unseen. An old app's later write to the first array is listed twice against that one edit. Devices have only the first entry,
whose losing side is an array that no read has ever shown: it still has the item that has moved. No value is lost.

**Cause.** To make her change clash with the colleague's, the server puts the item back into the first array, changes it there and takes it out again. That leaves two cells of one edit, and each was a loser.
The SDK took the two conflicts for one, since they had the same winner and context, and kept the first.

**Fix.** Of an edit's writes to one slot, only the last is listed as a loser, wherever they cannot fare differently: against a write that merges by rules, in a chained conflict, and against a plain write. The server, the SDK and the Go client agree on that.

**Test.** "the server and a device list once a clash of such an edit" in `js/client/test/arrays.test.ts`, with a device and with a request that has no base. The Go client [finds its conflicts with the same code as the server](same-winner-hides-a-lost-value.md). No test has the chained case.

**Cost.** None.

**Review.** On a real node we played 599 random histories, in which two new apps and two old ones moved and changed two parts, synced and were launched again. Of about 5,700 entries, as both versions list them, none was listed twice.
Each device had those that name it, with the server's values on both sides, and none that the server lacked. We did not run the Go client, or make sure that any of them was chained.

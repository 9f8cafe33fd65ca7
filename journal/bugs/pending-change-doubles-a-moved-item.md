# A device shows a moved item twice while its change to it waits

**How it showed.** In a random run on three nodes, just after one was killed. Ana had a pending change to a line of an extracted array. Her tablet heard that Bo had given the line to another order, and showed it in both: with her change in the old order, and without it in the new one.
Old and new apps both show that. It ends with the verdict, so it lasts for as long as the device is then offline. If she deletes the copy that lacks her change, her screen shows one line, but the server ends with none, and there is no conflict. The Go client was not tried.

**Cause.** Only the server redirects an edit to where its item has gone (`model/lens/relocate.go`). The device merges the pending write into the old array, where a change to a missing item brings that item back. Both copies are one item to the server, so an edit to either reaches it.

**Fix.** None yet. The device should show one copy, as it does for a record that has moved to another space.

**Test.** `lab/bugs/pending-change-doubles-a-moved-item.test.js` is expected to fail.

**Cost.** None.

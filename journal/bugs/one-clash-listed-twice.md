# The server lists one clash twice, and devices keep the wrong one

**How it showed.** In the promise check's run of clashes, with seed 8115 on five nodes, two devices lacked two of the conflicts that the server listed in episode 33. A new app had moved an item of an extracted array to
another record, and had then changed it, while a colleague changed it unseen. An old app's later write to the first array is listed twice against that one edit. Devices have only the first entry,
whose losing side is an array that no read has ever shown: it still has the item that has moved. No value is lost.

**Cause.** Not known, since this was found from outside. The two entries suggest that the edit writes the first array twice, and that devices take two conflicts between the same edits for one.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/one-clash-listed-twice.test.js`, which is expected to fail.

**Cost.** None.

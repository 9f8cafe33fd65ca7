# A device shows the new children of a moved record that it withholds

**How it showed.** In the promise check's run of restores, with seed 8122, a device showed children whose parent it did not show, for up to 8 s while it sent a backlog. The parent had moved, and the device withheld it.
The children had been made in the new space after the move, in edits that also changed the parent, so the device showed half of each. Nothing stored is wrong. The main run's checker has always let this pass, but no guide mentions it.

**Cause.** A device [withholds the records of the move](../one-copy.md#the-rules), and a later child is not one of them.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/withheld-record-shows-children.test.js`, which is expected to fail.

**Cost.** None.

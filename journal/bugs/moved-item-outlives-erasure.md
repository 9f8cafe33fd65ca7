# An array's item outlives the erasure of its record, if it once had another

**How it showed.** A photo in an extracted array was given to a second job, and that job was erased. The photo's caption stayed in the log, and the change feed still showed the photo's create with all its values. The same steps with a list in place of the array left nothing.

**Cause.** An array is one value. To give an item to another record is to write both arrays, so the item is in the first record's earlier values, and in the base of the write that took it out.

**Fix.** None yet. No erasure [claims success](erasure-hides-a-former-holder.md) while such values remain, and an erasure of the former holder removes them.

We built a trial that cut the item out of every value and base that the former holder has in the log. It found the item in each version's slot by putting that one value through the lenses. It passed the simple story, and failed four others:

| Story | What the trial did |
|---|---|
| An old app wrote the array while the photo was in it | The log kept the caption. That write has no ids, and only the record as it then was says which item is which |
| The array has no key, and an old app had changed the photo | Likewise for the earlier value, whose content gives another id |
| An old app's edit came after the erasure | The log had the caption again, and that device showed the erased photo, which the server did not. Its records were uncut, and the move that it replayed had lost its base |
| An old app later added another photo with the same key | That one has the same id, so it was cut too. A device that was catching up never got a photo which the server had |

The last two corrupt live data, so we did not keep it. A fix must replay the former holder to follow the item from write to write, which it cannot do from before the log's floor. It must also replace that record on every device at one position, cut their queued and applied edits, and cut each late edit of an old app, which only a hash of the erased content could identify.

A second trial did not look for the item. It replaced the former holder's cells with one that has the array's present value, as a purge of that record's past would. It ran 500 random stories with a key and 500 without, in the lenses alone, and each had two late edits to other items.
Every one of those edits carried the erased item, since a write has the whole array. With an old app's, in 367 stories of each kind, the item was in the record's cells again. In the other 133, an amendment of a lens no longer repaired the items that stayed, since what had been written was gone.
So to drop the past does not spare us the search in late edits, and it corrupts the neighbours. We did not keep it either.

Both trials were on the first core. In the second, every version's write has the hidden ids, and [a field of items](field-of-item-cannot-be-erased.md) is erased by rewriting values, so by reading a fix is now possible. It has not been tried. `lens.Redactor` would have to take one item of one record, in ledgers, conflicts, the log, kept edits, departed copies and late edits. Both clients would need a new effect for their cells and queues, behind a capability, and the list of erasures a row for it. An array that a `convert` has made into a text, or that an old version shows as plain values, still has no ids, and would stay refused.

**Test.** `lab/bugs/moved-item-outlives-erasure.test.js`, whose two cases are expected to fail.

**Cost.** To be rid of the values, an admin must erase the former holder too.

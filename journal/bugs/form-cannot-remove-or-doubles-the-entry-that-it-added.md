# A form could not remove the entry that it had added, or doubled it

**Found by** an independent test of the clients.

**How it showed.** A form added an entry to a list, and a colleague ticked it. After a relaunch, or 32 changes to the record, the form's removal of it did nothing, and its correction made a second entry.

**Cause.** A form never learns the id of a new entry, and only the device's memory of the save connected the two.

**Fix.** An entry with no id is matched with the present ones as an array's item is. If that takes a guess, its writes claim to have seen nothing, so to replace a colleague's value is a conflict. By reasoning, an entry of which a colleague has changed every value may still go unmatched.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.

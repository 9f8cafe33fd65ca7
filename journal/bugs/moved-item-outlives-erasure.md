# An array's item outlives the erasure of its record, if it once had another

**How it showed.** A photo in an extracted array was given to a second job, and that job was erased. The photo's caption stayed in the log, and the change feed still showed the photo's create with all its values. The same steps with a list in place of the array left nothing.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/moved-item-outlives-erasure.test.js`, which is expected to fail.

**Cost.** None.

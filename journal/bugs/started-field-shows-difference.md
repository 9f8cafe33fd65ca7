# A device shows only the difference that it wrote to a field which starts from another

**How it showed.** In the promise check's run of restores, with seed 8120, devices read 2 for a sum that they had just changed from 44 to 46. The field starts `from` another, merges, and had never been written.
The device had an earlier pending edit to the record. The server stores the right value, but somebody who types the number again because of what they see adds 44 too much.

**Cause.** Not known, since this was found from outside. It looks like [the retry of such a write](retry-on-started-field.md), but needs no rejection.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/started-field-shows-difference.test.js`, which is expected to fail.

**Cost.** None.

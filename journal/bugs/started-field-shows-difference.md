# A device shows only the difference that it wrote to a field which starts from another

**How it showed.** In the promise check's run of restores, with seed 8120, devices read 2 for a sum that they had just changed from 44 to 46. The field starts `from` another, merges, and had never been written.
The device had an earlier pending edit to the record. The server stores the right value, but somebody who types the number again because of what they see adds 44 too much.

**Cause.** A write on top of a pending edit was merged with what the cells hold, and a formula's value is in no cell. So it is with [the retry of such a write](retry-on-started-field.md).

**Fix.** The fix for that bug covers this one: the first write to such a field is stored as it was written.

**Test.** "a pending write to a field that starts from another reads as it was written" in `js/client/test/arrays.test.ts`.

**Cost.** None.

**Review.** A second reader applied two pending writes in turn to a sum, a text and a set that start from another field, with a value there and with none, in the version that added them and in a later one. In Go, each read as written on the device and in the record. The SDK was not tried again.

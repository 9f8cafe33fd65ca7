# A form's addition to a set is dropped if the device has just received the same member

**How it showed.** In the promise check's clashes with seed 9964, episode 40, which needs no faults. A form added a tag that a colleague had added since it was opened. The colleague's removal, made unseen, then took it away with no conflict.

**Cause.** By reading: `changes` in `js/client/src/edit/ops.ts` writes nothing if the form's value is the one that the device already shows. It makes an exception for sums, and none for sets.

**Fix.** None yet, and none has been tried. The exception could cover sets too.

**Test.** `lab/bugs/forms-addition-is-dropped.test.js` is expected to fail.

**Cost.** None.

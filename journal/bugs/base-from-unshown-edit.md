# A write takes its base from a pending edit that the device does not show

**How it showed.** In the promise check's run of restores, with seed 8121, an entity's sum was 62 where its additions came to 87, with no conflict. A restore had lost the first write to the entity.
A device's pending change to 25 then no longer showed, and the sum read 0. Its user wrote 5, and the log has that write with the base 25, so it subtracted 20.

**Cause.** Not known, since this was found from outside. The base seems to come from the last pending write to the field, even if that write cannot apply because its record is missing.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/base-from-unshown-edit.test.js`, which is expected to fail.

**Cost.** None.

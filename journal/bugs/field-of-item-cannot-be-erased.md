# A field of an array's items cannot be erased

**How it showed.** `photos.caption`, a field of an extracted array, was removed, and the versions that showed it were retired. `shapeshift erase field photos.caption --version 2` answered that version 2 has no such field, and so did `jobs.photos.caption` at version 1. A field of a union gets the same answer. That one can be erased under the names of its sources, such as `contacts.calls.who`, but neither the error nor the page on erasure says so.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/field-of-item-cannot-be-erased.test.js`, which is expected to fail.

**Cost.** None.

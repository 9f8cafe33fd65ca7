# To correct an item's key in an old app drops the fields that it cannot see

**How it showed.** Version 2 added `signed_by` to the items of an array, with `key: serial`. An old app corrected a mistake in one part's serial number, and changed nothing else. The part's `signed_by` was gone, with no conflict. In an array that has been extracted with a key, the item likewise gets a new id and loses its hidden fields.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/corrected-key-drops-hidden-fields.test.js`, which is expected to fail.

**Cost.** None.

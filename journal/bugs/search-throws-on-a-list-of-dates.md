# A search threw on a list of dates, and matched an unwrapped reference

**Found by** a review of [the fix to unwrapped lists](search-loses-an-unwrapped-field.md), which had caused it.

**How it showed.** A search that named a list of dates or booleans failed, where release 0.2 found nothing in it. A default search matched the id in an unwrapped reference.

**Cause.** A list's plain value was checked as though the app had named it. The test for text in a list did not leave out references.

**Fix.** Such a list has no words, and one function says which fields are text. `contains` on a list of objects is left as it is. Release 0.2 refused it, and it now finds exactly one whole entry, as the guide says of arrays.

**Test.** Two tests in `js/client/test/reshaped-reads.test.ts` fail without the fix.

**Cost.** None.

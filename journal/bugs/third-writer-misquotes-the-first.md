# After three racing writes to an item, the first writer is shown the second's value as her own

**How it showed.** Ana, Bo and Cy each set one value of an extracted array's item while offline, and synced in that order. Ana had the right conflict with Bo. She also had one with Cy, in which her side had Bo's value, and `keep("lost")` there wrote his.
Cy had what looked like one conflict twice. With a plain field, Ana has only the first.

**Cause.** It has not been traced to the end. It also happens with [the notes](loser-of-an-item-is-not-told.md) switched off. The second conflict has Ana's stamp and the value of Bo's cell, which suggests that she is named as its `with`, although his write had replaced her change.

**Fix.** None yet, and none has been built. The notes could tell that a later write has changed the same field, but the server, the SDK, the specification and the reference would have to change together.

**Test.** `lab/bugs/third-writer-misquotes-the-first.test.js` is expected to fail.

**Cost.** None.

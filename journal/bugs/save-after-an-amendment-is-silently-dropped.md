# A change that was saved after an amendment was dropped

**Found by** an independent test of the fixes. The fix for [saves across an amendment](save-across-an-amendment-corrupts-untouched-items.md) had caused it.

**How it showed.** A lens had shown `done` inverted, and was amended. A program then read `false`, and saved `true` with a note. The verdict was `applied`, and `done` stayed false.

**Cause.** A value that the wrong lens had shown was taken as sent back. For a boolean, every change is such a value.

**Fix.** The former view counts only if it explains at least two different numbers that the present one does not. That also removed the rule for a save of one field. A cursor has no revision of the catalog, so a lone figure that is sent back is the same request as one that is typed. It is written, and `migrate review` lists it. Release 0.4 replaced all this with [the revision in the cursor](../revision-in-cursors.md).

**Test.** "a tick after an amendment is written" in `lab/bugs/amendments.test.js` fails without the fix.

**Cost.** None.

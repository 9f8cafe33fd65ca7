# A write to one field of a convert clears another that could not be translated

**How it showed.** One `convert` turned the texts `width` and `height` into numbers. An old app wrote the width "about 3", which the new version reads as null and marks untranslated. A new app then wrote only the height. The old app's width became null, with no conflict.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/convert-clears-untranslated-neighbour.test.js`, which is expected to fail.

**Cost.** None.

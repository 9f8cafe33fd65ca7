# A write to one field of a convert clears another that could not be translated

**How it showed.** One `convert` turned the texts `width` and `height` into numbers. An old app wrote the width "about 3", which the new version reads as null and marks untranslated. A new app then wrote only the height. The old app's width became null, with no conflict.

**Cause.** A write to one side of a lens computes every field of the other again. The old width was computed from the null that stood for its own text.

**Fix.** In the fold, an untranslated field remembers the inputs of the lens that left it so. On the way back, a field that would be computed only from such fields becomes what it was. That holds in both directions and through several lenses. Nothing more is stored or kept from pruning, since the field depended on those inputs already.

**Test.** "a write to one field leaves an untranslated neighbour" in `spec/vectors/lenses/convert.yaml`.

**Cost.** None.

**Review.** A second reader raced writes to the two fields from three devices in both versions, saved the whole record, cleared the neighbour, moved the record and downloaded it afresh. The text always stayed.

# A rolled-back filter hid templates from a version that had derived their sort

**How it showed.** Version 2 hid templates from older apps, and was rolled back. Version 3 restored `is_template`, started `sort` from it, and removed it again. It showed none of version 2's templates.

**Cause.** [A version escapes such a filter](rolled-back-filter-hides-records.md) if it has restored the field, but that was judged only by what it shows and what its lenses consume.

**Fix.** What its formulas read counts too.

**Test.** The story "so does one that only starts another field from it" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Nodes and devices must upgrade together.

**Review.** Without the fix, the story fails. A second reader had the field read only by a partition, and restored only by a later version whose descendant then removed the derived field, and created and changed records there. Each version listed what it should. A filter that also reads an older field is refused.

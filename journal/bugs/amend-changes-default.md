# An amendment changed what a new app's create had defaulted

**How it showed.** A job that was created with the default level, "high", read "medium" after the lens from the old priority was amended.

**Cause.** A create wrote a default only if the present lens would not give that value anyway.

**Fix.** A create writes the default of every field that comes through a lens which can be amended. It does not if that would end a formula, or give a value to an empty old field of which this is only a part. What a create wrote to meet a partition's condition stays as it was written, so to amend `where` can still move its record.

**Test.** The stories "a default that a create took" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** One more cell for each such field that a create leaves out. Older versions now see that default, translated, where they saw null.

**Review.** Both exceptions were reproduced, and have since been fixed: [the default of a part](amend-changes-default-of-part.md), and [the side of a partition](amend-moves-created-record.md).

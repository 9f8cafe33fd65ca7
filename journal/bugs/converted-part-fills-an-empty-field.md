# A create made an empty depth unreadable for the oldest app

**How it showed.** Version 2 took a depth apart into an amount and a unit with a default, and version 3 converted the unit. Version 3 created a record with neither, and version 1 flagged its depth as untranslated.

**Cause.** The fold passed over [the fill of a part](amend-changes-default-of-part.md) only if every older slot that it reaches starts empty. Version 2's unit is one of those, and starts with its default.

**Fix.** It is enough that some form of the whole starts empty.

**Test.** The story "nor does it reach the empty field once a later version has converted the part" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Nodes and devices must upgrade together.

**Review.** Without the fix, the story fails. A second reader converted the part twice, created a record with an amount, wrote the amount later, and amended the convert. All read rightly. If a later version gives the unit another default, the oldest app does see its empty depth flagged, since the record then holds a unit that it cannot show.

# An item that an old app had added changed its id at its next edit

**How it showed.** An array with no key had become a list. An old app added a part, and later corrected its note. A new app, offline, changed the part's size. The two edits were a conflict, and did not merge.

**Cause.** The old app's two tracked cells became one, in which the part was new with its corrected note. Its id comes from its content, so it became another.

**Fix.** Behind a lens that gives ids, the two cells stay apart if the second changes an item that the first added.

**Test.** "an old app adds an item that has no key, and then changes it" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** The array keeps one more copy for each item that old apps add and then change, until a newer app writes it.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.

# An item was missing from its collection, or an edit went to another record, if an id looked like a marked one

**How it showed.** Two jobs each had a line `1`, which a new app saw as `1@a` and `1@b`. It moved `1@b`, which kept that id. An old app then gave job b a new
line `1`. The server listed only one of the two rows that were now `1@b`, and the SDK could list both. In a union, a read or an HTTP write by id
could reach another record than the one that was listed under that id.

**Cause.** Go marked a shared id once, and did not look whether the result was taken. A read by id took any record that had that very id.

**Fix.** A row adds its mark until its id is free, in Go, in TypeScript and in the reference. An id that ends in a mark is looked up as the list would give it.

**Test.** Three stories under "a newcomer has the id of a row" in `spec/vectors/lenses/items.yaml`, and `TestEveryItemHasARowWhateverItsID` in `model/lens/rows_test.go`.

**Cost.** An HTTP read or write by a marked id passes over the collection's sources.

**Review.** A second reader gave the two sources of a union six records whose ids collide with one, two and three marks. The list, each read and write by id, and a device all agreed.

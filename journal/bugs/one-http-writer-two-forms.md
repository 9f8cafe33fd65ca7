# The second of two forms of one HTTP writer undid the first

**How it showed.** A back office with one writer's name served two forms on one record. Each save had its true base and cursor. The second removed the item that the first had added, undid its city and
overwrote its title, all with no conflict. Under two names, the item and the city stayed and the title was a conflict.

**Cause.** A writer was taken to have seen all of its own earlier writes, even if its base showed that it had not. In one request, the second edit was also taken to be on top of the first.

**Fix.** A set whose base is not what its writer last wrote there, after its cursor, is stale, and counts as another writer's. The rule is in Go, TypeScript and the reference. An edit is on top of an earlier one in its request only if that one
can have written one of its bases. An edit that has to be lowered is on top only if an earlier one was rejected. [One case is left](two-forms-in-a-mixed-request.md).

**Test.** `TestTwoFormsOfOneWriterMeetAsTwoWritersDo` in `internal/edge/api/forms_test.go`. The random histories with an HTTP writer compare Go, TypeScript and the reference.

**Cost.** Nodes and devices must upgrade together. A program that sends its first base again with each write now conflicts with itself.

**Review.** In 500 random histories, one writer sent its true bases at two versions, alone and in batches, with a fresh cursor, an old one or none, and with a colleague between its writes. No value was wrong, and no sum counted twice.
The fix adds a cost. In 16 histories the writer had [a needless conflict with itself](http-writer-conflicts-with-itself.md), where the old code gave none. Fifteen had a cursor older than their bases, and one had none and wrote over its own "2.0", which its other version showed as 2.
The four that were read each met its own write at the other version, as two writers would. A fresh cursor gave no conflict. [A removal that missed its own writer's move](http-removal-misses-a-move.md) was still silent, and is mended.

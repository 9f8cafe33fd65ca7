# One item that could not be translated hid its whole array, and the next write destroyed it

**How it showed.** Version 2 made an array a collection, and converted each quantity to a number. An old app wrote "a few" in one item. Version 2 then listed none of the items, with no mark, and when it created one, 3 items became 1. With only valid values, changing most of 400 items did the same.

**Cause.** The lens was one expression over the whole array, so it failed as a whole, and pairing the items took quadratic time out of its budget. The writers took the resulting null for an empty array.

**Fix.** A new kind of lens translates item by item. A failure makes one field null, and marks it with what was written. The lens remembers both sides, so writes to other items leave that field alone. Pairing takes time in proportion to the array, and has no budget to run out of. If some other lens fails on the whole array, both writers refuse to write an item of it.

**Test.** "a conversion fails on one item" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript; `TestALongArrayKeepsItsItemsWhenAllOfThemChange` in `model/lens/items_test.go`; `TestNoItemIsWrittenWhileItsArrayIsUntranslated` in `model/lens/lower_test.go`, and its twin in `js/client/test/arrays.test.ts`.

**Cost.** The catalog has a new kind of lens. Versions that were published earlier keep their expressions, and get only the refusal. A record with a converted array is folded twice for each read. It also keeps a cell each time that the two versions take turns to write that array.

**Review.** Its vectors and the test of a long array all fail on the first release, as they should.

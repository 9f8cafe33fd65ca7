# An amendment did not repair the untouched items of an array that has no key

**How it showed.** A version converted millimetres with a wrong divisor, and then extracted the array with no key. A new app changed one part. After the amendment the other part read 2,000 mm, for 200. A test of [moved items](amend-misses-a-moved-item.md) found it.

**Cause.** Such an item's id is a hash of its content, so the amendment changed it. The tracked cell's base no longer had the ids of the present array, and the fold took the cell whole.

**Fix.** When a tracked cell is rebased, an item whose id is derived takes the id that the author saw in its place, provided that no item has that id now.

**Test.** "a conversion of items is amended, and their ids come from their content" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** None. A cell that has raced is not rebased, and [has the same trouble](amend-doubles-item-without-a-key.md).

**Review.** Its vector fails without the fix. We played 1,500 random histories with no race under a wrong lens and under the right one, and compared them after the amendment. Old and new apps added, removed and changed items of two to four fields, and all agreed.
Of 1,500 with races, 5 differed, and each of those showed a conflict after the amendment.

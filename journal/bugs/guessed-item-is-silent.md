# A new part took the place of a tested one, and was shown as tested

**How it showed.** Version 2 added `tested` to the items of an array that had no key. In one write, an old app replaced a worn elbow of size 4 by a spare one of size 9. The spare read as tested, and nobody was told.
An old app that corrected the only field of an item dropped its hidden fields, just as silently.

**Cause.** A write of a whole array does not say which item is which. The lens guessed, and a write with no rival never had a conflict.

**Fix.** The lens still guesses, but a doubt is now a conflict with the other version's last write (section 8.8 of the specification). There is no doubt about an item that has an id or a key, or that keeps most of its
values (or one of two) and cannot be mistaken for another: that is what an ordinary edit looks like. The conflict is hidden if the item held nothing that the writer could not see. To keep its lost side takes back the doubtful write.

If an HTTP writer gives no base, only a lens can tell what it changed, so its conflict is always stored, and judged when it is read.

**Test.** "an item that can only be guessed at" and "an item can only be guessed at, and its writer gives no base" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript; "an item that may be another is a conflict" in `js/client/test/arrays.test.ts`.

**Cost.** Such a write pairs its items once more, and stores a conflict even if a key then hides it. An edit that really was a correction is reported too. A `key` avoids that.

**Review.** Two faults were found and fixed: [a needless conflict after a long history](doubt-after-long-history.md), and [keeping a side undid other edits](keeping-a-doubt-undoes-other-edits.md).

# An amendment sends a change to another item, if items differ only in a converted field

**How it showed.** A job had three pipes with no key, of 100, 200 and 300 mm. An old app changed the maker of the first, and a new app, which had missed that, painted it. After an amendment of the lens that converts the lengths, the second pipe was red, and nobody was told.
In other races one pipe's length replaced another's. Of 1,500 random races on such pipes, 102 read otherwise than under a lens that had been right. A review of [a fix for doubled items](amend-doubles-item-without-a-key.md) found it. Without that fix there are 118.

**Cause.** The new app's cell names its items by ids that came from the wrong lengths. After the amendment no length matches, so the items are aligned by their other fields, in which the changed pipe is the least like its former self.

**Fix.** None yet. We built one in Go, in `mergeItems`: if the base and the array have one length, and no converted value has changed places, the items take the base's ids by position. All 1,500 races then read rightly, and the vectors passed.
But it breaks a case that needs no amendment. An old app swaps two parts and measures both again, and a late change to one then goes to the other, with no conflict.
What is left to try is to pair by position only if the lens has been amended since the cell was written, and each pair is still alike. The fold does not know that yet, and the specification, TypeScript and the reference would have to change with it.

**Test.** `TestAnAmendmentLeavesAChangeOnItsItemAmongThoseThatDifferOnlyInAConvertedField` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.

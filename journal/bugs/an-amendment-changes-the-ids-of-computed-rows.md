# An amendment changes the ids of computed rows, so a stored id names no row

**Who found it.** An independent test of the later fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** A `convert` made rows of a map with the wrong divisor. Ana filed a sample that referred to one of them. The amendment gave every row another id, so the sample referred to nothing, and nobody was told. That happens even with `key`, and breaks P10.

**The cause.** A computed item's id is a hash of its content, which the amendment changes.

**The fix** is in `internal/services/check/computed_rows.go`. The search that [comes before an amendment](../refusing-amendments.md) now also runs if a wrong `convert` or formula makes the items of some rows. It finds each stored text that is the id of such a row, and that the amendment would leave naming nothing. The amendment is then refused unless it is forced, and lists both the row and the record that names it.

We weighed deriving the id from the row's `key`. That would change the id of every such row at the upgrade, and so break all the references that an amendment breaks only some of. It would also need both clients to agree with servers of either release.

**The tests** are the three about rows in `lab/bugs/amendments.test.js`.

**The cost.** Such an amendment first reads every record, as one that touches entities does. If somebody has written the computed array, each named row of it is listed, even one whose id will stay.

**What remains.** The references are listed, and not repaired. One that is in another space [now counts too](reference-to-a-computed-row-of-another-space.md). [One in a device's queue is now rejected](an-offline-edit-stores-a-computed-rows-former-id.md). One that a program stores after the amendment, from an earlier read, is open, since a program does not say when it read an id. `lab/open/admitted/program-stores-a-computed-rows-id-from-before-an-amendment.mjs` shows it. An old app's change to the source value changes the row's id too.

**Review.** A model that had not written the fix read it and ran its stories on a real node, and found nothing. It played no new story.

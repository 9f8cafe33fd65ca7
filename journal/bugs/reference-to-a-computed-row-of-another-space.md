# An amendment left a reference to a computed row of another space naming nothing

**Found by** a model, from a reading of [the first fix](an-amendment-changes-the-ids-of-computed-rows.md).

**How it showed.** A sample held the id of a row that a wrong `convert` had computed in another space. The amendment gave the row another id, and succeeded.

**Cause.** The search before an amendment looks for the row beside the record that names it, and passed over an id whose record is not there.

**Fix.** Such an id now refuses the amendment too, and the refusal names the record that holds it. An id does not say which space has its row, so to look for it would take a search of every shard for each one.

**Test.** "a reference to a row of another space refuses an amendment" in `lab/bugs/amendments.test.js`.

**Cost.** An amendment of a lens that computes rows can need `--force` for an id that it would not have changed, or whose record has been erased. The list after a forced amendment leaves these records out, since it could never tell that they had been corrected.

**Review.** An independent test, by a model, tried eight amendments on a real node. One with no reference, a cleared one, a text that only looks like an id, and a row of another lens in the same space all passed. A reference from another space was refused, even from a deleted record or to a row of another lens, and `--force` passed each time. The refusal says that `--force` lists all such records, but by the code it leaves these out, so an operator must note them first.

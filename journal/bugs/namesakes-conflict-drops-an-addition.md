# A retry leaves out its item, because of a conflict on another record with the same id

**How it showed.** In the review of [another fix](retried-item-is-doubled-after-a-move.md), with a real node. Two spaces each have a job x. On one, Ana's change has brought a saw along. On the other, her addition of a saw is rejected, and the office adds one just like it.
Her retry was applied without her saw, and nobody was told.

**Cause.** That fix looks in every space for the conflict which proves that an item was brought along, and went by the record's id alone.

**Fix.** A conflict in another space is no proof if that space has another record with the id, or if the device has seen another leave it.

**Test.** "a retry adds its item although a change has brought one along on a namesake in another space" in `js/client/test/moves.test.ts`.

**Cost.** If the record and a namesake have both been in that space, the proof is lost, and the item is added twice.

**Review.** With a real node, we gave the job an alias and moved it away and back. The fix took the job for its own namesake, and [doubled the item](alias-loses-the-proof-of-a-brought-item.md), which the code before it had not.

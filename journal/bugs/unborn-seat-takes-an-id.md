# A seat with no record took an id in another crew's space

**Symptom.** Ana's job has moved to Cleo's space. Ana adds a child to it, and that edit is rejected. Cleo later creates a record of her own with that id over HTTP. Ana can then change it, and read it, although her token has only the old space.

**Cause.** A program gives only an id, so the leader takes it to mean the address to which the space has bound that id. The seat of Ana's child had come to Cleo's space before its create was decided, and was bound on arrival.
So Cleo's record was created at Ana's address, and the pointer in Ana's space led to it. A device spells out its addresses, and would have got `id_taken`.

Commit `749f4cdc` bound such a seat only once its create was applied, which hid the symptom. But a seat was still bound in any space that it left. If the job moved on and Ana tried again, Cleo's space kept the id for Ana's address once more.
Cleo's create of a record with no parent then followed the pointer, and was applied in the third space, or in Ana's own.

**Wrong guess.** I expected a child of Cleo's to show this too, and that test passed. Its create fetched the seat back, which unbound it, and the edit was then lowered again.

**Fix.** A seat that has never had a record keeps its id only at its home. There, a create with no parent fetches the seat back, as one with a parent always did. Before, it too was applied in the space to which a rejected edit had taken the seat.

**The neighbours.** [The tests](../../internal/edge/api/strangers_test.go) also aim edits at the new space's children, entries of lists, items, entities and conflicts, alone and behind an op on the moved job. None changed or showed anything.
A verdict can still tell the old crew that an id is in use in the new space. A late reference to a deleted entity undeletes it there, as [any reference does](../../spec/server.md#8-deletes).

**Lesson.** A seat moves before the verdict, so a rejected edit leaves it behind. Whatever else comes with a seat must wait for the record.

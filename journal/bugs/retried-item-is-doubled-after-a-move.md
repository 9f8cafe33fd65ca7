# An addition that is made again doubles its item, if the record has moved

**How it showed.** In a run of restores in which most edits were to jobs that move, as D43. A restore lost Ana's addition of an item, which she had sent to one space. Her pending change to that item had been made in another, and brought the item along. She sent the addition again, and the job had the item twice.
The addition had no conflict. A rejected addition and its retry show the same with no restore.

**Cause.** The SDK [leaves an item out](retried-item-is-doubled.md) if its own change has brought that along. It looked for the change, for its conflict and for the record only in the addition's own space.

**Fix.** It looks for the conflict in every space, and for the record wherever the device has it. If the change is still on its way to another space, the addition adds its item and is a conflict.
A device that does not follow the record's space may never have the proof. So that space makes a forwarded retry a conflict if it would add an item twice, as it does with an edit that an admin applies. So it does with a forwarded edit from before a restore.

What remains is in [an entry of its own](retried-item-is-doubled-while-its-change-travels.md).

**Test.** "a retry adds no item twice if its job has moved" and the two tests after it in `js/client/test/moves.test.ts`.

**Cost.** Each such addition searches the queued edits to its record. If it is forwarded, it costs the new space a read, and it is also a conflict if a colleague has added an item just like it.

**Review.** One of its tests fails if the SDK looks for the conflict in one space only. But to look in every space [let a namesake's conflict drop an addition](namesakes-conflict-drops-an-addition.md), which is fixed. The server's part was only read.

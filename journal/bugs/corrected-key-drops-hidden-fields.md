# To correct an item's key in an old app drops the fields that it cannot see

**How it showed.** Version 2 added `signed_by` to the items of an array, with `key: serial`. An old app corrected a mistake in one part's serial number, and changed nothing else. The part's `signed_by` was gone, with no conflict. In an array that has been extracted with a key, the item likewise gets a new id and loses its hidden fields.

**Cause.** A key was taken to leave [no doubt](guessed-item-is-silent.md), so an item with another key was surely a new one. The same happened if the key was cleared or filled in, or if the item kept an `id` of its own.

**Fix.** Such a write is now a doubt, and so a conflict that shows the item as it was, if the item that has come keeps the id of one that has gone, or at least half of its other values. It is hidden if that one held nothing which the writer could not see.
The lens still takes it for a new item. A corrected serial number and a replaced valve are the same write, and to carry the fields over would show a new valve as signed off.
Nor does an `id` in the item settle that. The migration has named another key in spite of it, and old apps often number their items by their places. So no such write is sure, and the conflict holds the hidden values.
Apply goes by the key that the lens had at the edit's place in the log, so an amendment does not make replicas differ.

**Test.** "an old app changes the key of an item", with a base and without, in `spec/vectors/lenses/items.yaml`, in Go and TypeScript. The vector "a key leaves no doubt" had expected silence when only a photo's URL changed, and now replaces the whole photo.

**Cost.** One write that replaces an item by a similar one is reported too. A write behind a key pairs its items up to three more times.

**Review.** Six vectors fail in TypeScript without its `rekeyed`, and the one with no base fails without the change to `doubt`. On a node with real devices we corrected two keys at once, corrected one and put it back after a relaunch, raced a correction with a change to the hidden field,
and kept the lost side. Each was a conflict, and to keep the lost side brought the hidden value back. The race [is listed twice](doubt-and-race-listed-twice.md) by the server. To swap two items' keys is no conflict, and each hidden value goes with its key.

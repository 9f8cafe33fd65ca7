# A field of an array's items cannot be erased

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** `photos.caption`, a field of an extracted array, was removed, and the versions that showed it were retired. `shapeshift erase field photos.caption --version 2` answered that version 2 has no such field, and so did `jobs.photos.caption` at version 1. A field of a union gets the same answer. That one can be erased under the names of its sources, such as `contacts.calls.who`, but neither the error nor the page on erasure says so.

**Cause.** A field of a union or of an entity was looked for only under the name of its source. A field of an array's items has no slot: the array is one value, and an erasure removes whole values.

**In the first core,** there was no fix. That is for a field of an array's items; one of a union or of an entity can now be named as an app knows it. For items, the command now says that the array can be erased only as a whole, and so does the page on erasure. To do more, the server and both clients would have to rewrite every stored value of the array and every base, which is a difference from a value. A removal's lens also remembers the field in a slot of its own, and an item's id may be derived from the very content that would go. The one way to do that which we built was for [an item that has moved](moved-item-outlives-erasure.md), and it made devices differ from the server.

We then tried it on a field, in the lenses alone. The trial took the caption out of every value and base of a history of eight edits by three versions, and compared what the newest version shows, which has no captions. It ran 1,000 random histories of each kind:

| The array | With no races | With races |
|---|---|---|
| Has a key | No difference | Ids changed in 4, and a photo was lost in 1 |
| Has none | Ids changed in 121 | Ids changed in 114, and a photo was lost in 1 |

So the captions decide which photos there are, and under which ids, and a pending edit would no longer find a photo whose id had changed. We did not keep the trial.

The page on erasure had promised that any field could be named as some version had it, so its new sentence is no fix, and the bug stays open. But the command refuses before it changes anything, and says why. A rewrite that loses a photo could not be undone.

**Fix.** In the second core an item's id is stored with it, and no reader merges, so a value can lose a field without changing which items there are. The catalog's entry lists the field's path in each form and memory of the array.
It also counts the table's own slot as erased. So all that already happens for an erased field happens for this too, and only the last step differs: values are rewritten, and not dropped.

**Test.** `TestAnErasedFieldOfItemsLeavesNoValueAndChangesNoOther` in `internal/edge/api`, and one in the SDK's `erasure.test.ts`.

**Cost.** One more rule for every SDK. An id that was derived from an item's content stays, and is a 32-bit hash of that.

# A conflict names a collection that the app does not have

**How it showed.** Two devices wrote one field of a record in `people`. If that collection was made from shared values or from an array, the conflict's `collection` was `people.source`. If it was a union, it was `people.calls`. So `db.space(space)[conflict.collection]` is undefined, and the app cannot look the record up.
For an array's item, `id` is that of the record which holds the array, and `fields` is `items`. HTTP gives the same names. `keep` works, and so does an update over HTTP with `lost.set`. No guide has these names.

**Cause.** A conflict is described by the table that stores its cells. Such a collection has no table of its own, and is made from hidden ones.

**Fix.** None yet for a conflict over several items at once, over an item that one side lacks, or with a delete of the record that holds them. A conflict has one id, so no row could say all that was lost. These keep the hidden name, which the guide to HTTP now explains.
The rest is fixed. The server and both clients name an entity or a union's record as the reader's version shows it. If the sides of a conflict over an array differ in one item, they name that item and those of its fields, and `set` has just those.

**Test.** `js/client/test/composed-conflicts.test.ts` covers what is fixed. `lab/bugs/conflict-names-a-hidden-collection.test.js` has two items, and is expected to fail.

**Cost.** Such a conflict also has `record`, the id of the stored record, which `id` used to be. The checkers match conflicts by it.

**Review.** It broke the console, whose Keep button [could write to a namesake](console-keeps-a-side-in-a-namesake.md). That is fixed. On a real node `keep`, `dismiss` across a relaunch and an item's history worked with the new names.
So did a `restore` by the conflict's collection and id, for an entity and for both of a union's namesakes. An erasure by an item's id is refused with a reason, and one of its `record` removes the conflicts.
Rules of access were not run. The change only renames what the same request returned before.

**On the second core.** A conflict over a whole array names the record that holds it, and its one field is called as the items' collection is. The first attempt gave no field at all.
That lost each side's items in the reader's version, which release 0.1 gave. [The test](../../lab/bugs/late-edits-to-items.test.js) is number 68.

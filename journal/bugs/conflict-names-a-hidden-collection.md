# A conflict names a collection that the app does not have

**How it showed.** Two devices wrote one field of a record in `people`. If that collection was made from shared values or from an array, the conflict's `collection` was `people.source`. If it was a union, it was `people.calls`. So `db.space(space)[conflict.collection]` is undefined, and the app cannot look the record up.
For an array's item, `id` is that of the record which holds the array, and `fields` is `items`. HTTP gives the same names. `keep` works, and so does an update over HTTP with `lost.set`. No guide has these names.

**Cause.** A conflict is described by the table that stores its cells. Such a collection has no table of its own, and is made from hidden ones.

**Fix.** None yet. The conflict should name the collection and the record as the reader's version shows them.

**Test.** `lab/bugs/conflict-names-a-hidden-collection.test.js` is expected to fail.

**Cost.** None.

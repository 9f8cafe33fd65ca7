# The console's Keep button writes to a namesake in a union

**How it showed.** In the review of [the fix that caused it](conflict-names-a-hidden-collection.md). A call and a visit had one id, and two old apps clashed over the visit. In the union's version, Keep wrote the visit's value into the call.

**Cause.** The console writes a side again in the version that made it, and finds the collection by the slot of the first table with the conflict's name. A conflict now has the union's name, which all its sources share.

**Fix.** The console offers no Keep for a conflict in a collection that is made from others. It offered none before that fix either, since it knew no hidden name.

**Test.** "does not offer to keep a side of a union's conflict in a namesake of its record" in `js/console/test/shapes.test.ts`.

**Cost.** An operator settles such a conflict over HTTP, or in a version from before the collection was made.

**Review.** A second reader tried three more cases in a browser. No Keep is offered for the union's row with a marked id, or after the union is renamed. In the version before the union it is offered, and to press it left the call as it was. No bug was found. Restore was not tried.

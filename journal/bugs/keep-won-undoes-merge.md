# Keeping the side that had won undid a merge, and deleted other people's photos

**How it showed.** A conflict was about a street, and the postcode had merged. `keep("won")` put the old postcode back. To settle one caption deleted two other photos.

**Cause.** `keep` wrote the side's whole value again, as it was before it merged.

**Fix.** The record is worked out with each side winning, and only the change from the one to the other is merged into the present record. A side's `set`, on a device and over HTTP, shows the same result. A clash between two new apps over one item keeps the winner's base for this.

**Test.** "to keep the side that won changes only what clashed" in `js/client/test/races.test.ts`, and the stories "what it would mean to keep each side" in `spec/vectors/lenses/contests.yaml`.

**Cost.** To show a side of a conflict on a field with a lens or a rule takes about six folds of that field, where it took one.

**Review.** Each side was kept after later edits to other parts, for a split, a text, a set and a sum, for a conflict from before the split, and on a chain of 500 writes. The later edits stayed. To keep the winner of a text dropped a full stop, which was [a fault of the text merge](sentences-that-end-alike.md), now fixed.

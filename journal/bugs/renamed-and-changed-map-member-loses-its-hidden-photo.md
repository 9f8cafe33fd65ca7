# A map's member that was renamed and changed lost its hidden photo in silence

**Found by** an independent test of the later fixes.

**How it showed.** An old app's draft moved a member to another key, and changed its one number. The photo went with no conflict. Release 0.2 does the same.

**Cause.** By reading, `losesHiddenEntry` knew a renamed member only by its values.

**Fix.** The SDK also [follows a draft's object](dragged-and-reworded-item-loses-its-photo.md) to another key, so this is a conflict. The Go client has no drafts.

**Test.** The case "another key, as a changed object" in `lab/bugs/hidden-values.test.js`.

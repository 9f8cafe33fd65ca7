# Items could not be grouped or joined by their parent

**Found by** an independent test of the SDK, by a model.

**How it showed.** After a migration had made an array's items a collection, `aggregate` and `with` refused the field that names their parent.

**Cause.** The SDK gave that field and the position the type `json`.

**Fix.** They are a string and an integer.

**Test.** "items that have become a collection are grouped and joined by their parent" in `js/client/test/aggregates.test.ts`.

**Cost.** None.

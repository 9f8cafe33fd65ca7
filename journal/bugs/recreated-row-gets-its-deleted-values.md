# A row that was created anew had its deleted values

**Found by** an independent test of the fixes to saves.

**How it showed.** A row was deleted, and created again with only its name. It had its old quantity and note, in the SDK and over HTTP.

**Cause.** [My own fix](undone-removal-loses-hidden-fields.md) took any subset of the old values for a putting back.

**Fix.** All the values must be equal, and one that is left out counts as null.

**Test.** [item_saves_test.go](../../internal/edge/api/item_saves_test.go) and [hidden-values.test.js](../../lab/bugs/hidden-values.test.js).

**Cost.** None.

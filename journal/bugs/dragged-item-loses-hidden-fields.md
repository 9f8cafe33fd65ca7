# An item that an old app dragged to another section lost its photo in silence

**Found by** an independent test of merging.

**How it showed.** An old app moved a check from one nested array to another, or from one list to another. The photo that a newer version had put on it was gone, and nobody was told.

**Cause.** That is a removal and an addition. An op can write only its own version's slots, so it cannot carry the photo.

**Fix.** When an edit removes an item and adds one with the same strings, the removal is marked as a guess. It is then a conflict if the item had hidden values, and a keep brings the item back. Both clients and the HTTP API do so. The values still do not follow the item. Between the same list of two records they do, now also if a transaction adds before it removes.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** One pass over each edit's changed items. A drag that also rewords the item [came later](dragged-and-reworded-item-loses-its-photo.md).

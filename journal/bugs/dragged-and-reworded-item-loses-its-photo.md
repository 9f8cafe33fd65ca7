# An item that was dragged and reworded at once lost its photo in silence

**Found by** a review of the fixes to forms.

**How it showed.** One save took Seal out of `due`, and put "Seal, checked" in `done`. Nobody was told that the photo had gone.

**Cause.** [A drag](dragged-item-loses-hidden-fields.md) was known only by equal texts.

**Fix.** It is also known by most of its words in another place of the record, or by a draft's object. So is a member of a map. At first half of the words sufficed, and any new key, which made a conflict of removing "Drain tank" while adding "Paint tank". The narrower rule then missed a draft's object under a new key, until another independent test showed that. A copy that shares no word is the same call as a removal beside an addition, and is taken as that.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js), the Go client's [hidden_values_test.go](../../client/hidden_values_test.go) and [meaning.test.ts](../../js/client/test/meaning.test.ts).

**Cost.** An edit that removes an item with hidden values, and adds an unrelated one with most of its words, has a conflict.

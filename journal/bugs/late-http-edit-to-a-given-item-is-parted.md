# A late HTTP edit to an item is rejected if its record has moved and given the item away

**Found by** a check of the HTTP API's promises.

**How it showed.** The office changed the caption of a photo, whose job had moved to another space and there given it to a second job. The edit was rejected as `parted`.

**Cause.** An edit that has followed a record may change no other in that space, and nothing told the photo from a stranger's with the same id.

**Fix.** The history of the followed record says where its item went. The edit may change that record, through up to 16 such gifts, if it reaches it by nothing else.

**Test.** `lab/bugs/late-http-edit-to-moved-item.test.js`.

**Cost.** Such an edit searches the new space for its items once more.

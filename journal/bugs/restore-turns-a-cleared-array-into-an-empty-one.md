# A restore turns a cleared array into an empty one

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo added a part, and Ana set the field to null. She returned first, and it read `[]`.

**Cause.** Items are merged one by one, and whichever write arrived last decided whether an empty field was null.

**Fix.** If a returning write leaves no items, and the last write in turn had emptied the field too, that one's value is logged.

**A wrong step.** The first fix kept a null when an addition met a removal that had waited for it. That mended 7 of 43 wrong stories in 400, since a removal or an emptying can return last too. Now none is wrong.

**Test.** `TestWritesThatEmptyAFieldReturnAsTheyWereInAnyOrder` in `model/resolve`.

**Cost.** Such a write reads its record's history.

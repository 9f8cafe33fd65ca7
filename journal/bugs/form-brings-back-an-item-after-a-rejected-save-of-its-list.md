# A form brought back a removed item after a rejected save of the same list

**Who found it.** A model's test of [an earlier fix](form-forgets-its-saves-after-a-rejected-one.md).

**How it showed.** A form that saves from its first record added a tag, which the office removed. Its next save added another, and a rule rejected that. Its third brought the first tag back, untold.

**Cause.** A save writes only what it adds to the one before. So if that one is rejected, the later one has written less than its values, and the form must be judged by what the record shows. Both clients assumed so after any rejected save of the field, even one that came last, or whose rejection was known before the next was made.

**Fix.** Only the field's last save that counts matters, and only rejections before it. Its note names the last rejected save that the device knew of when it was made. If that is still the last, it rests on none of them.

**Options.** To overlook only a rejection that comes last mends the third save, and the fourth then brings the tag back. To keep the known rejections in the form's object goes wrong when two saves have the same values, since that object has them by digest.

**Test.** `TestAFormBringsBackNoItemAfterARejectedSaveOfItsList` in [erased_forms_test.go](../../client/erased_forms_test.go), and "a rejected save of a list" in [saves-that-did-not-stand.test.js](../../lab/bugs/saves-that-did-not-stand.test.js).

**Cost.** After a rejection, the note of that field has one more digest. Earlier releases ignore it.

**What we got wrong.** The first version kept the rule that nothing rests on a rejected save which only repeats a value. But after one rejection, a repeat makes the change again. If that was rejected too, a save on top of it passed for whole, and an addition to a sum was never made.
Random stories found that minutes later. Only the repeat of a whole save is now passed over, and both files have a test of two rejections.

We then played 700 stories of one SDK form with six saves, a third of them rejected, while a colleague removed items:

| Stories | Before | After |
|---|---|---|
| A save is refused | 402 | 210 |
| A removed item is back | 104 | 41 |
| An item is lost or doubled, or the sum is wrong | 0 | 0 |

No story that had been right went wrong. Seven of the 41 had earlier stopped at a refusal.

**What is open.** A save that was made on top of one that is later rejected is still judged by the record, which cannot tell an item that was never written from one that has been removed: `lab/open/native/form-brings-back-an-item-that-it-added-on-top-of-a-rejected-save.mjs`.
The notes have the items' digests, so a client could work out which items a standing save has written, and leave those out of the next if the record lacks them. That was not built: it is new logic in both clients, and the SDK has no room for it.

**Review.** An independent test, by a model, played 250 random stories in each client on a real node. A form saved a sum three to five times from its first record, while a rule rejected some saves and the office added to it. No total was wrong without a conflict, a listed edit or a refusal, where release 0.4 had two in each client. It did not try lists.

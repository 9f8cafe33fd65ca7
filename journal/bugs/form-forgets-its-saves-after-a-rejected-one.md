# A form brought back an item that a colleague had removed, after a save that was rejected or withheld

**Who found it.** An independent test of the fixes to the clients, by a model. Our own test for the fix showed the case with no erasure.

**How it showed.** A form that saves from its first record added a tag, which a colleague removed. Its next save was withheld in part. After another record was erased, its third save brought the tag back. With a rejected save in place of the withheld one, that happened with no erasure too.

**Cause.** There were three. A Go save that fits no view kept none, so any erasure took its values. The note of a rejected save stayed blank after an erasure, since its retry could not be given it. And in both clients, any rejected save made a field's earlier saves doubtful, even if it had only given that field the same value again.

**Fix.** Such a save keeps a view of the present record. An edit keeps its own former notes in memory, and a retry takes them along, which removes the rule about edits that do not stand. A rejected save counts against a field only if it gave that another value.

**Test.** `TestAnOpenFormKnowsItsSavesAfterAnErasure` in [erased_forms_test.go](../../client/erased_forms_test.go), and "a rejected save of another field" in [saves-that-did-not-stand.test.js](../../lab/bugs/saves-that-did-not-stand.test.js).

**Cost.** The digests of all kept edits now stay in memory until the app ends, unless their own record is erased. They are never stored.

A rejected save that had changed that very field [needed another fix](form-brings-back-an-item-after-a-rejected-save-of-its-list.md).

**Review.** A model saw the SDK's test fail without the fix. The law of saves held for 300 new seeds in each client.

# Four rare histories, and the rule of the judge that changed

Four seeds of the lifecycle law were expected to fail. They must now pass. Three were bugs in the resolver.

- **23568.** A removal of one copy of a word returned before both copies, and kept out both. It now remembers the neighbours of each copy.
  Counting copies was considered and not built: the first to return would get in, so "not" could end up in the wrong sentence.
- **27157.** A writer's second share in a set took the place of her first. A lost history had held the first and shown only the second, so a delete seemed to have seen both.
- **27559.** This looked like a fault of the judge, since the author was told. But her addition from before a restore outranked the removal,
  and her repeat of it, which did not, had taken its claim. She should not have lost the member to that edit at all.

The last two have one lesson: a claim may replace another only if it protects the work against the same ops.

## The rule that changed (20882)

**Old:** a delete has a conflict with all unseen work that stands, under the right lens, when the delete arrives.

**New:** the same, unless an open conflict then says that the work's only change has been replaced, and the record is undeleted before the amendment.

**Proof.** In the seed, Cy's street is replaced under the wrong lens, with a conflict. Bo's delete is applied at 103 and undone at 118, and the amendment comes last.
While the delete stood, the work was not in the record, its author had been told so, and the server could not know the right lens.
When the work came back, that delete no longer stood. So it never hid the work, and the undelete would have closed any conflict about it.
A history with no wrong lens, or with no undelete before the amendment, fails as it did.

## A second reading

A model that did not write the change ran 20882 under the old rule. The delete is applied at 103 and undone at 118, and the amendment comes last, as the proof says.
A further delete at 135 is Cy's own. The proof holds.

The rule was wider than its proof. It excused any field, although only the parts of the address can be replaced by the wrong lens, and a doubtful merge of a text names a loser whose word still stands.
It now excuses only those parts. It still does not check that the wrong lens caused the conflict.

Two more seeds were bugs in the resolver, and needed no change to the judge.

- **60258.** A keep of an order of words brought back a word whose removal ranked before the conflict, but was applied after it. A held edit is enough, with no restore.
  Both sides had the word, so the keeper never chose it, and the rank does not matter.
- **62749.** Ana added a member, and added it again from an older form. The second claim replaced the first, and gave way to a removal that the first outranked. She was told, but should have lost nothing.
  The fix for 27559 asked only whether each op crossed a restore. The cursors must be compared too.

# An amendment does not repair an item that a late change has brought back

**How it showed.** A wrong lens showed a pipe of 200 mm, which has no key, as 200 cm. Bo removed it, and Ana's late change of its colour brought it back, with a conflict. After the amendment it read 2,000 mm, although nobody had touched its length. That conflict is about the removal, and may have been settled long before.
A review of [a fix for amendments](amend-sends-a-change-to-another-item.md) found it.

**Cause.** The item comes back as Ana's version had shown it, so its converted length counts as a value that she wrote. A former lens is recognised only by the items that are still there.

**Fix.** None yet, and no attempt has been made. An item of the base that has no pair could be taken through the former lens and back through the present one. That needs a way to tell which lens its author had, if no other item shows it.

**Test.** `TestAnAmendmentRepairsAnItemThatALateChangeBroughtBack` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.

# Taking back a tag removed a colleague's equal one, after a third person's edit

**How it showed.** Ana and Bo each added the hazard "gas". Cy, who had seen both, added another. Bo, who had still seen nothing, took his back. Ana's went too, and nobody was told. The same happened to words in notes, and when Ana and Bo used different versions.

**Cause.** The note that both had added it lived only in a cell that was merged at once. Cy's write replaced that cell, and a merge through a lens made no note.

**Fix.** Each of the two has a share in the addition, under the stamp of their write, and shares pass from each cell of the field to the next. To remove something without having seen a share in it is a conflict with whoever has that, and `keep` puts it back. One who has seen both additions no longer gets a conflict.

**Test.** The stories "two people make the same addition" and "two versions make the same addition" in `spec/vectors/lenses/contests.yaml`, and `TestALargeSharedAdditionIsNotTakenBackInSilence` in `model/lens/merging_test.go`. Law 3 of `model/lens/intent_rules_test.go` now covers every take-back before a sync.

**Cost.** A new flag of a cell, with at most 256 stamps and 16 KiB. Past that a share stands for any word, so a removal by somebody who has not seen it is a needless conflict. To take back an addition can also be one if it raced through a lens that respells the members, such as one to capitals, since applying an edit runs no lens. A write to a field that has shares is cut into words.

**Review.** With shares no longer passing to a plain cell, the vectors fail. Random backlogs with rejected edits found [a take-back that ended a colleague's share](take-back-ends-colleagues-share.md), which is fixed. Shares survive two moves (`TestAMoveKeepsWhoAddedWhat` in `model/lens/move_test.go`). They go with an erased record or field, also from a cell of another version (`TestAnErasureLeavesNoValueInTheSharesOfACell` in `internal/shard/space/erase_shares_test.go`). A member that another version has removed can stay in them until such an erasure, or until newer shares push it out.

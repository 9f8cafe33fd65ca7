# A colleague's item is overwritten in silence, after a pending edit has added or removed the same item

**How it showed.** In a review of [the fix for a covered change](covered-change-to-an-item-is-overwritten.md). Ana's pending edit adds a seal, so she never sees that Bo has added it with a quantity of 9. Or it removes the seal, so she never sees that he has set it to 9.
She then writes the seal with a quantity of 3. Her first edit is rejected, the second replaces his 9, and nobody is told.

**Cause.** That fix looked only at the items on her screen, and took it that an item which she had added could hide nothing.

**Fix.** Both clients also look at the items that the new edit adds. An item that is missing counts as one whose fields are all null.

**Test.** "so it does if her rejected edit has …" in `js/client/test/covered.test.ts`, and two cases of `TestAWriteOnTopTellsAColleagueOfACoveredChangeToAnItem` in `client/covered_test.go`.

**Cost.** None.

**Review.** The tests of both clients fail without the fix. In the Go client we tried eight more stories, in which Ana adds again what she has removed, or changes or removes what both have added.
Bo kept each value that she had not seen, or was told. But [if he has cleared a field, she fills it in silence](covered-clearing-of-an-item-is-undone.md).

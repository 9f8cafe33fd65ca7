# A colleague's change to an item of a list is overwritten in silence, after a pending edit has covered it

**How it showed.** In the work on [a bystander's conflict](carried-item-tells-a-bystander.md), and then in a test. Ana's pending edit sets a seal's quantity to 2, so she never sees that Bo has set it to 9.
She then sets it to 3. Her first edit is rejected, the second replaces his 9, and nobody is told.

**Cause.** [An edit leaves a covered write out of its cursor](covered-write-is-overwritten.md) only if the field has no rule. An array that has become a list has one, but a field of an item is still written whole.

**Fix.** Both clients do the same for such a list. They compare the stored item with the base of the first pending edit that changed it. The cursor is lowered if a colleague has since removed the item, or changed a field that the new edit changes too.
The test for an array was tried first, and gave Bo a needless conflict whenever Ana's own rejected change was the only difference.

**Test.** "a change to an item of a list, on top of a pending one, meets a colleague who has …" in `js/client/test/covered.test.ts`, and `TestAWriteOnTopTellsAColleagueOfACoveredChangeToAnItem` in `client/covered_test.go`.

**Cost.** If a colleague has written a list under a device's pending edits, a further change to an item goes through those edits once.

**Review.** We tried a pending edit that adds the item, and one that removes it. In both clients [each still overwrote the colleague in silence](covered-twin-or-removal-is-overwritten.md). That is fixed.

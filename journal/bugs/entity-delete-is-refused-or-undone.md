# A late delete of an entity was refused for a restore that its author never made, or undone for no reason

**How it showed.** In tests of [the fix for an unseen order](unseen-order-loses-its-entity.md). If a rule let Ana delete customers but not create them, her delete was refused by the rule on creates. If the customer had moved with its orders, her delete followed it and was undone in silence, although she had seen them all. It was also undone if a new customer with that id had an order in the old space.

**Cause.** The server logged a restore after the delete, and the rules take that for a create. It counted each order's arrival as a new reference. And it looked at the old space's record, although the op was for one that had left.

**Fix.** The server leaves out the delete, and adds nothing. An order that arrived together with the entity counts only by its writes. No op is aimed in a space that it will leave.

**Test.** `TestToSpareAnEntityTakesNoRightToCreateOne`, `TestALateDeleteOfAnEntityFollowsItAndTheOrdersThatItsAuthorSaw` and `TestANamesakesOrderDoesNotSpareAnEntityThatHasMoved` in `internal/shard/space/aim_test.go`.

**Cost.** The log does not show a delete that was left out. Its verdict is `applied`, even if a rule would have refused it.

**Review.** The tests of the move and of the namesake each fail without their part of the fix. We tried a customer that only its orders imply, an edit that deletes two of which one must stay, a cascade in a later version, and a customer that had moved away and back. Each ended as it should.

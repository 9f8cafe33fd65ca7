# An amendment wiped a map that a wrong lens had shown as unset

**Found** by an independent test of the fix to misled writes, by a model.

**Symptom.** A wrong lens gave null for a map, and Ana added a member. After the amendment the map had only hers, with no conflict. Release 0.4 kept the others.

**Cause.** The correction took a map whose base was null for one that had been typed whole, and gave the write the right map as its base. That made it a removal of every other member.

**Fix.** Null counts as a map with no members, as it did as an array with no items.

**Test.** `TestATransplantMakesNoGuess`.

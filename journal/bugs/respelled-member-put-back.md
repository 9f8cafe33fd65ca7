# A member that was put back under another spelling is removed by somebody who had not seen that

**How it showed.** A new version shows tags in capitals. Cy removed "GAS" there, and Ana put it back. Bo, who had an old app and had seen neither edit, removed "gas". It went, and Ana was not told, as she would have been with no lens.

**Cause.** Applying an edit runs no lens, so it cannot tell that "GAS" and "gas" are one member. It can only count: [a removal on top of a pending edit](rejected-words-taken-back.md) is a conflict if the remover's base has more members than the colleague started from. That count also misses a take-back if the same backlog has removed another member.

**Fix.** None yet. We applied the count to every removal, and this case became a conflict. But so did any removal that raced with a colleague's swap of two other members, which is an ordinary edit: law 4 of `model/lens/intent_rules_test.go` failed on its first seed. Still to try: store that conflict with both members, and hide it when it is read unless the lens makes them equal.

**Test.** `TestToRemoveARespelledMemberThatWasPutBackIsAConflict` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.

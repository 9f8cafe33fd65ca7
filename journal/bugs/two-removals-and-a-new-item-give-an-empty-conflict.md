# Two removals and a new item gave a conflict about no field

**Found by** an independent test of the later fixes.

**How it showed.** Ana and Bo each removed the check "Vent", and Ana then added a new one. They had a conflict with null on both sides, although no value was hidden.

**Cause.** [Her addition repeated her removal](rejected-removal-takes-effect-through-a-later-addition.md).

**Fix.** The addition now only names the removed item.

**Test.** "an addition does not repeat a removal that is rejected" in `lab/bugs/hidden-values.test.js`. It has the same cause, but no second remover.

# An amendment made a depth ten times too large, although a program had only sent it back

**Found by** an independent test of the operator's tools.

**How it showed.** Under a wrong lens a program read a job, changed its title and saved the whole record with no base. After the amendment 120 cm read 1200.

**Cause.** A repeated value was left out only if it would change another version by the present lens. The wrong lens gave it back exactly, so it was stored in metres.

**Fix.** A repeated value is also left out if a lens has made it.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js).

**Cost.** A program that means such a value must set it in an op of its own, or give its base. Otherwise it is not told if somebody overwrites that unseen.

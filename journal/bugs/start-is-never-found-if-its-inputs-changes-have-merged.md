# A formula's start is never found if the changes to its input have merged

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** Cy removed a tag, Bo added to a set that followed the tags, and Ana added a tag. They returned in reverse, and Bo's edit was held for good. That hit 4 of 300 random stories.

**Cause.** The formula is evaluated on the cells of the ops that Bo had seen. Cy's had been merged with Ana's, which came back first, so its cell held her tag.

**Fix.** The formula is also evaluated with the returning ops as they were written. That reading counts only if it gives the base, since an op as written lacks the work that it had raced. None of 1,800 such stories then differed or was held.

**Test.** "a set's start is found if its input's changes return around it, in reverse" in `lab/bugs/order-of-return.test.js`.

**Cost.** The first write to such a field across a restore evaluates the formula up to two more times, and reads the history once more. This was not measured.

**Review.** A model that had not written this played 480 random stories on a real node, in which three devices changed sums, texts and sets that followed formulas, and returned in random orders. None stayed held, and none ended otherwise in silence. In 74 the result differed and a user had a conflict, and those were not traced. Of 240 of the stories, 19 ended so on both releases, and 49 more ended otherwise in silence on release 0.4. Retries and arrays of objects were only read.

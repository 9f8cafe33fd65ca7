# An erased value stayed in one game of the check of a record's life

**Found by** `lab/checks/lifecycle/run.test.ts`, on three cores that other tests were using.

**How it showed.** At the end of the game, six ops of a contractor were still to be found, although their job was erased. Two were on the job, whose home was another space, and four on a note that he had added to it. The test keeps no record of where it found them.

**Cause.** It is unknown. The game ran with [the fix for a lost parent's children](returning-note-joins-a-namesake-that-moved-in.md). By reading we found no link to that, but did not rule one out.

**Fix.** None. Thirty more games with that seed and that fix passed, five at a time on the same cores. `make lifecycle SEED=test FLAGS='--restores 1'` keeps the evidence if it fails.

**Later.** [A story with the same cast](../confirming-an-erasure.md#the-contractors-values) left such values on his device for ten seconds, and most of that is fixed. It fits, but is not proved to be the cause. The test now keeps its evidence, and names the place of each value. [The replays](../known-bugs/commands.md#seen-once) of its seed did not show it again. Another seed showed the rest of that delay.

**Test.** [stories.test.ts](../../lab/checks/lifecycle/stories.test.ts) has that story.

**Cost.** None.

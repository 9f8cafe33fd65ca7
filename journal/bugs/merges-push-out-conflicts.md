# A device forgot a real conflict after many merges

**How it showed.** Ana lost one race, and then made 12,000 edits that merged. The server listed her conflict, and her device listed none.

**Cause.** A device keeps each merge as a hidden conflict, in case an amendment undoes it. Those shared a limit of 10,000 with the real ones, and rows went in order of key after a relaunch.

**Fix.** Rows that may have merged have a limit of their own. When it is passed, the oldest are judged under the present lenses: those that merged go, and the others stay as real conflicts. Each row has a number that says when it arrived.

**Test.** "writes that have merged never take the place of a real conflict" in `js/client/test/chains.test.ts`.

**Cost.** A device may hold twice as many rows of conflicts.

**Review.** With one limit for both sorts, the test fails. A second reader made 10,100 merges before two real conflicts, one of them in a chain, and twice as many after them, stored again and again. The device kept both.

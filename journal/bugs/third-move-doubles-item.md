# An item that three people move can end in two records

**How it showed.** In the promise check's run of clashes, with seed 8143 on one node and no faults, episode 154 ended with one item of an extracted array in two records. A device heard of a colleague's move while its own move
was pending, showed the item twice, and moved its own copy on. The item was then in one record, until a third device's late move from the first record added another. Conflicts are listed.

**Cause.** Not known, since this was found from outside. The result is right if the device moves the colleague's copy, or has not heard of that. So the server seems to lose track of the item at the move of the device's own copy.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/third-move-doubles-item.test.js`, which is expected to fail.

**Cost.** None.

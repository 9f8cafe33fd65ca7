# A rejected move takes effect through a later edit, if the other record's array was never set

**How it showed.** In the promise check's run of clashes, with seed 8133 on three nodes, episode 357 ended with one item in two records. It does so on one node with no faults too. A device had moved two items to a record,
and both moves were rejected. Before it heard so, it moved the first item on. That edit left the second item in the record to which the rejected edit had moved it.

**Cause.** Not known, since this was found from outside. It needs a record whose array has never been written: with an empty array there, the result is right.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/rejected-move-doubles-item.test.js`, which is expected to fail.

**Cost.** None.

# An entity that came with a move is overwritten with no conflict

**Found by** an independent test of the fixes to moves.

**How it showed.** Ana noted a dog at a customer's. An order moved, and took a copy of the customer to Bo's space. Bo, who was offline and had never seen the dog, replaced it, and nobody was told.

**Cause.** The copy's cells kept the positions of the old space's log. If the new space's log was longer, Bo's cursor seemed to cover them. A moved record has no such trouble, since nobody in the new space can write to it before it arrives.

**Fix.** The copy's cells take the position of the arrival.

**Test.** `lab/bugs/moves-and-repeats.test.js`, with either log the longer.

**Cost.** None.

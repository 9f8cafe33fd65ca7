# A moved record finds its entity blank

**Found by** an independent test of the documents' limits.

**How it showed.** Ana corrected a customer's address and noted a hazard. The customer's order moved, and the new crew read the old address and no hazard.

**Cause.** Each space has its own entity of any id, and a move took only what is below its record.

**Fix.** A move carries a copy of each entity to which its records refer. The new space takes that, unless it has had a record of its own under that id. To refuse the move was the alternative, which would have stopped most moves of such records.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** The new crew can read what was written to the entity, and an erasure must name each space that has it. A leader of 0.2 sends or takes no copy.

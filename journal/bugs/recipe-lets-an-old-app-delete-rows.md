# A recipe of the cookbook let an old app delete rows in silence

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** In the recipe that turns two fields into child rows, a version 1 write deleted every row whose `side` was neither of the two.

**Cause.** The recipe let `side` be any text, and its lens computes all the rows from the two fields.

**Fix.** `side` is an enum, so no such row can be made. A migration that somebody has already copied from the recipe is not changed by this.

**Test.** The recipe's own vector, in [the cookbook](../../docs/reference/cookbook.md).

**Cost.** None.

# An order could not move once a contact had changed customers

**Found by** an independent test of the later fixes.

**How it showed.** An order of Wile moved to another space, and Wile's contact Mo later went to Acme. Every move of an order of Acme to that space was then refused as `id_taken`.

**Cause.** [A move copies an entity's entries](copied-entity-lacks-its-lists.md), and the new space already had Mo's id under Wile.

**Fix.** The second copy gets a new id.

**Test.** "an entry is copied under a new id if its own is taken" in `lab/bugs/copied-entities.test.js`.

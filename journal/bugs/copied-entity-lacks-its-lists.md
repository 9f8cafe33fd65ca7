# The copy of an entity that a move makes lacks the entries of its lists

**Found by** an independent test of the fixes to moves.

**How it showed.** An order moved to another space, where its customer had its fields and no contacts.

**Cause.** A parcel had only the entity's own record, and entries are records of their own.

**Fix.** It now has the entries too, at any depth, and the entities to which they refer. If the new space has another record with an entry's id, the copy gets a new one. We first refused the move, and an independent test showed that a contact who changes customers then stops every later move.

**Test.** `lab/bugs/copied-entities.test.js`.

**Cost.** The copies count towards the 64 MiB of a move.

# An old app's new child outlives the erasure of its parent

**Found by** two independent tests: of histories under faults, and of the documents' limits.

**How it showed.** Version 2 embeds a customer's phone numbers. Bo, offline on version 1, adds one, and the customer is erased. His edit was applied, and version 1 could read the number.

**Cause.** That of [the child which stayed behind a move](old-apps-new-child-stays-behind-a-move.md): the op named no parent at its own version.

**Fix.** The same. The edit is now `record_erased`, and its values are blanked.

**Test.** `lab/bugs/children-across-versions.test.js`.

**Cost.** None.

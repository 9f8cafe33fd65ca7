# An old app's late visit and note outlived the erasure of their customer

**Found by** an independent test of the documents' limits.

**How it showed.** Version 2 embeds visits, and makes the reference of notes cascade. Ana, offline on version 1, added one of each while the customer was erased. Both were applied, and could still be read after `--erase-within` had passed.

**Cause.** The edit named no parent, since its version has no such link.

**Fix.** [It is rejected as `record_erased`](old-apps-new-child-of-an-erased-record-is-applied.md).

**Test.** "an old app cannot add a child to an erased job" in `lab/bugs/children-across-versions.test.js`.

# An amendment silently left a copied entity's sum wrong

**Found by** an independent test of the core.

**How it showed.** A customer's sum was merged through a wrong lens, and an order moved, which copied the customer. After the amendment the original read 7 and the copy 52. `migrate amend` succeeded.

**Cause.** The copy had cells and no ledger, so nothing knew that a lens had made them. The fault came with the copying of entities, after release 0.2.

**Fix.** A copy takes the marks that its original would have if all of its history had expired, so `migrate amend` fails and lists it. An original whose repair is due is copied as that would leave it.

**The copy is listed, and not repaired.** That would need the original's history. We reasoned that its claims would then have positions of another log, which devices in the new space would seem to have read, and did not try it.

**Test.** "the copy of an entity is listed if a wrong lens had merged its values" in `lab/bugs/amendments.test.js`, which failed without the fix. The test after it checks that since 0.4 [such an amendment is refused](../refusing-amendments.md) unless it is forced. No test copies an entity whose repair is due.

**Cost.** A move reads the history of each entity that it copies. A parcel has one more later field.

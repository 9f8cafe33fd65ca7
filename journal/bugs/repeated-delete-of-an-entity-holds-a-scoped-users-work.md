# The repeat of an entity's delete holds a scoped user's work

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** A user who holds a part of the space raised a job for Acme, which a colleague then deleted. His job returned last, and was held for good as `rule_refused`.

**Cause.** The guard of scopes saw the repeated delete as his change to a record that he had never held.

**Fix.** A step with no op of its own, whose only cell deletes a record that is deleted already, is no trespass. It changes no value.

**Test.** "a scoped user's job returns after the delete of its customer" in `lab/bugs/order-of-return.test.js`.

**Cost.** None.

**Review.** A model that had not written this only read it, with the changes to the repeat's claim, to reverts and to returning keeps, and found nothing wrong. The exemption needs a step with no op whose one cell deletes a record that is deleted already.

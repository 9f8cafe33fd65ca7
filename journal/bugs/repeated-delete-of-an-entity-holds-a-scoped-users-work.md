# The repeat of an entity's delete holds a scoped user's work

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** A user who holds a part of the space raised a job for Acme, which a colleague then deleted. His job returned last, and was held for good as `rule_refused`.

**Cause.** The guard of scopes saw the repeated delete as his change to a record that he had never held.

**Fix.** A step with no op of its own, whose only cell deletes a record that is deleted already, is no trespass. It changes no value.

**Test.** "a scoped user's job returns after the delete of its customer" in `lab/bugs/order-of-return.test.js`.

**Cost.** None.

**Review.** A model that had not written this only read it, with the changes to the repeat's claim, to reverts and to returning keeps, and found nothing wrong. The exemption needs a step with no op whose one cell deletes a record that is deleted already.

**Second reading.** Another model read the exemption against every place in the resolver that writes a delete, and ran nothing. It found it sound.

- The step comes from `keepEntitiesDeleted`, for an entity that is deleted and that no later reference shows. So it hides nothing that anybody sees. An op's own delete has an op, and the revival of an entity writes false, so the guard still judges both.
- The guards of hidden fields and of labels come first, and the user's own record is judged as before. The step has no parent's cell, so no check of a parent is skipped.
- The condition does not ask whether the record is an entity. It need not, since a second delete changes no value of any record.
- A changed app could claim that its op returns from a restore. It would gain a cell in the history of a deleted entity, and learn from its verdict that the id is that of one. P20 allows her to learn that an id is taken, which is slightly less.

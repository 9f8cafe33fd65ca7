# The repeat of an entity's delete stops a revert

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** A job returned after the delete of its customer. A revert of the deleter then made no edit and exited with 0, saying that somebody had since written the customer. With no restore it brought the customer back.

**Cause.** The delete that is logged again has the stamp of the job's author, so `existenceOf` took it for a second person's delete.

**Fix.** A revert passes over an entity's delete that came with an op on another record.

**Test.** "a customer's delete can be reverted if an earlier job has returned after it" in `lab/bugs/order-of-return.test.js`.

**Cost.** None.

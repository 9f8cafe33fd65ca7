# The sink's trials parted rows that a deferred trigger judges together

**Found by** an independent test of [the fix for deferred triggers](deferred-trigger-stops-the-sink.md), by a model. No release has had it.

**How it showed.** A deferred trigger required a credit and its debit to come together, and they did. Another trigger refused an unrelated record of their space. The sink then reported the credit and the debit as refused, and gave them no rows.

**Cause.** Any refusal starts a search by halves, and each trial of that fired the deferred triggers. Those saw half of the transaction.

**Fix.** The first search leaves deferred triggers out. A second, which fires them, follows only if the commit is still refused.

**Test.** `TestARefusedRecordHoldsUpNoneThatADeferredTriggerTakesTogether`.

**Cost.** What a deferred trigger refuses takes one more search. That search can still part such rows, and the sink then reports them. It used to stop.

**Review.** A second model read the change, and ran the tests of triggers against PostgreSQL. It wrote no new story. The second search starts from the lines as they came, since no step writes to their slices, and it forgets what the first had noted of them. Rows with erased values are replaced only after a commit. It found no fault.

# A deferred trigger that refused one row stopped the sink

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too.

**How it showed.** After a record that a deferred constraint trigger refused, no later record of its space arrived, and an erased one kept its row.

**The cause.** The sink finds the culprit by trials that it rolls back. A deferred trigger fires only at a commit, so every trial passed and every commit failed.

**The fix.** A trial ends with `SET CONSTRAINTS ALL IMMEDIATE`.

**The test** is `TestADeferredTriggerHoldsUpNoOtherRecord`.

**Review.** An independent test by a model found that [such trials parted rows that belong together](a-trial-parts-rows-that-a-deferred-trigger-judges-together.md). They are now made only after a commit has been refused.

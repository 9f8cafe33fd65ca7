# After a restore, a rule refuses work that was done before its job was closed

**Found by** an independent test of restores.

**How it showed.** A rule says that a closed job may not change. Ana edited a job, and Bo then closed it. He reconnected first, and her acknowledged edit was `rule_refused`. It is kept, and she is told.

**Cause.** Rules judge a returning edit against the present record.

**Fix.** The work is held, with a notice, until an admin applies it. [The opposite order was fixed](rule-refuses-an-edit-that-returns-early.md), and that entry says what this one would take.

**Test.** `lab/bugs/order-of-return.test.js`.

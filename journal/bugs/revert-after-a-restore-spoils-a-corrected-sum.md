# A revert after a restore spoiled a sum that somebody had corrected

**Found by** an independent test of the operator's tools.

**How it showed.** A bad app made 10 into 500, and Ana typed 12. After a restore her tablet reconnected first. The revert made it -478, listed nothing and succeeded.

**Cause.** [The revert took the order of return for the order of writing](revert-after-a-restore.md).

**Fix.** In such a history the sum is left as it is, and listed.

**Test.** "a figure that a colleague has typed stays" in `lab/bugs/revert-after-a-restore.test.js`.

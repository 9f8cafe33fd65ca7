# A recovery undid an erasure that was made while the file store was full

**Found by** an independent test of the operator's tools.

**How it showed.** A revocation and an erasure succeeded while the bucket was over its quota. A later `cluster abandon` undid both.

**Cause.** A note that did not fit only marked the store's lists as incomplete, which a restore heeds and a recovery does not.

**Fix.** The command fails with 507, and says that it is in force but must be repeated. An erasure still deletes its files first, and then tries its note once more.

**Test.** The story "the copy is late" in [chores_test.go](../../internal/edge/files/chores_test.go).

**Cost.** A program that erases or revokes while the store is full now gets an error.

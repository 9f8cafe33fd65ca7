# A list of deleted records kept old values

**How it showed.** A deleted reading kept the old name of its patient.

**Cause.** The document of a deleted record did not note which other records it had read.

**Fix.** It notes them, as other documents do.

**Test.** "a deleted record follows the records that its fields read" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** If a deleted record does not note what it reads, the test sees the old value.

# One flipped bit in the file store erased another record

**Found by** an independent test of the operator's tools.

**How it showed.** The note of the erasure of c-4711 came to say c-4710. A restore erased that record, and served c-4711.

**Cause.** A note is named by its hash, but was only checked to be JSON.

**Fix.** A note that does not have its hash is damaged. A restore then fails and names it, and a recovery leaves it out.

**Test.** `TestARestoreRefusesANoteWithAFlippedBit` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.

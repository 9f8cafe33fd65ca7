# The erasure of an entity destroyed the file of its copy

**Found by** an independent test of the core.

**How it showed.** A customer's last order moved, which copied her with her contract. The customer who was left in the old space was erased at once. The copy still named the file, which was gone from the store.

**Cause.** The new space reads the old one's bytes until it has copied them. The old space keeps a copy of each record that has left, which holds their files, but nothing said that an entity had been copied.

**Fix.** A move marks an entity's files as lent, so the old space asks the new before it erases one.

**Test.** `TestAnEntitysCopyKeepsItsFileIfTheOriginalIsErasedAtOnce` in [loans_test.go](../../internal/edge/files/loans_test.go).

**Cost.** The old space keeps the file for as long as the copy names it, or until it has been unused there for the retention.

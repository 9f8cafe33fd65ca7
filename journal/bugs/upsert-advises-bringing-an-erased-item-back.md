# An upsert advised a step that would store an erased item again

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A contact was erased, and the nightly file still listed it. The import did not say so, and advised giving it another id or none.

**Cause.** [The rewritten upsert](nightly-upsert-deletes-a-reassigned-item-with-its-work.md) reported an erased item as a taken id.

**Fix.** The row is told that its item has been erased.

**Test.** `TestARowIsToldThatItsItemHasBeenErased` in `internal/ops/cli/import_upsert_test.go`.

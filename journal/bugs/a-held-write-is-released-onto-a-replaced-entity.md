# A held write is released onto an entity that an amendment has replaced

**Who found it.** An independent test of access and amendments, by a model.

**How it showed.** A broken rule held Ana's note on a customer whose key came from a wrong lens. The lens was amended and the rule mended. Her note went to the former customer, to which no order referred, and nobody was told. So did an offline note that arrived while the customer's only order was deleted, which was then restored.

**The cause.** [The check for replaced entities](an-offline-write-stays-on-a-replaced-entity.md) passed over every repeated op, meaning retries. A release makes each op a repeat of itself. The check also read only live records.

**The fix.** A released op is checked unless it was a retry, or had returned after a restore. Only the amendments since its hold count, so a program's held edit is checked too. Deleted records count. The check for [computed rows](an-offline-edit-stores-a-computed-rows-former-id.md) had the same mistake, and shares the fix.

**The tests** are `TestAHeldWriteIsNotReleasedOntoAnEntityThatAnAmendmentHasSplit` in `internal/shard/decide`, and "so is one whose entity's records are deleted for the moment" in `lab/bugs/amendments.test.js`.

**The cost.** An older write is also rejected if only a deleted record has left its entity, and nobody ever restores that. A retry applies it.

# A former holder's held edit is refused when it is released

**Found** by an independent test of a utility's working day, by a model.

**Symptom.** Ana's offline work followed her job to another crew, and was held there by a broken rule. Once that was mended, the rule about former holders refused it.

**Cause.** A former holder must have used the space before the reassignment, unless her edit was sent to another. A held edit is released in the space that keeps it, where it no longer looked like a late one.

**Fix.** The test goes by the space to which the edit was sent.

**Test.** [`held_moves_test.go`](../../internal/edge/api/held_moves_test.go).

**Cost.** None.

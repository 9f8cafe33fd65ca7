# A held edit expires, and its tablet says that it is safe

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A rule held an edit for longer than the retention. The server dropped it, so mending the rule applied nothing, and the tablet went on listing it as waiting.

**Cause.** Held edits expired with the rejected ones.

**Fix.** An edit that a rule holds does not expire. The quota of rejected edits bounds them, and mending the rule ends every such hold. One that waits for a record after a restore still expires, since nothing may ever end that wait, and its user can retry it.

**Test.** [`held_moves_test.go`](../../internal/edge/api/held_moves_test.go).

**Cost.** Each sweep reads the old held edits again.

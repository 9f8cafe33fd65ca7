# The retry of a refused move writes its fields alone

**Found** by a model that followed up the leads of other tests.

**Symptom.** A queued move with a new assignee was rejected as `too_large`. After `retry()` the job stayed where it was, and had the new assignee.

**Cause.** A retry after `too_large` or `parted` sends each op by itself, and a move's fields are ops before it.

**Fix.** Neither client divides an edit whose last op is a move.

**Test.** [`retried-move.test.ts`](../../js/client/test/retried-move.test.ts) and [`address_test.go`](../../model/pending/address_test.go).

**Cost.** None.

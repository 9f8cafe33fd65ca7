# A queued move is rejected although its job has moved

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A move also set a job's start, while the office changed its end. A rule about the two then refused the edit, but the job was in its new space.

**Cause.** The edit is tried, its record is moved, and its fields are then written there. A change between the first two steps was not noticed.

**Fix.** The old space says at which position it tried the edit, and freezes the record only if neither that nor any below it has changed since. Otherwise the edit is tried again, up to 32 times. This narrows the bug and does not end it: a write in the new space, or a new rule, can still come before the fields. The script that found it still fails in that way, since an edit that meets the frozen record follows it. To end it, the fields must be written in the commit in which the record arrives.

**Test.** [`transfer_test.go`](../../internal/shard/routing/transfer_test.go).

**Cost.** A move with fields that rules judge reads its family once more if its space has had any edit meanwhile. The reply and the order each have a new field, which release 0.4 ignores.

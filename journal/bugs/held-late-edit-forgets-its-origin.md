# A forwarded edit that was held forgot where it had come from

**How it showed.** If its record had moved on, it ended as `record_missing`. If the new crew had used the id of a child that it created, it took that child from them.

**Cause.** The kept edit did not say that it had been forwarded, so it was tried again as if its author had sent it straight to the new space. That also made the space know its author.

**Fix.** A kept edit remembers the move that it followed, and is routed and checked by that when it is tried again.

**Test.** `TestAHeldLateEditIsStillALateEdit` in `internal/shard/space/again_test.go`.

**Cost.** A kept edit has an optional last field.

**Review.** With the move left out of the kept edit, the test fails. Nothing else was run against it.

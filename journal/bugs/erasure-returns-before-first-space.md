# An erasure returned while an earlier space still had the record's values and served its photo

**How it showed.** In the second audit a record had moved through four spaces, and every node was killed during its erasure. The repeated call
returned success. The first space still served the photo, until its turn came in the background a moment later.

**Cause.** A leader that carries on with an erasure asks each space from which any record has ever come. If one of those
was further along this record's way, the leader took over the erasure there too, and closed it without waiting for its own. The repeated call then found the last space done.

**Fix.** An erasure that comes back from another space has no business in one from which none of its records went there.
A record that has been in one space twice met this case too, and has [its own entry](erasure-ends-early-in-a-circle.md).

**Test.** `TestAnErasureIsNotTakenOverFromAnEarlierSpace` in `internal/shard/routing/erase_test.go`.

**Cost.** None.

**Review.** With an erasure let into a space that sent it none of its records, the test fails. Nothing else was run against it.

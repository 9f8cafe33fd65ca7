# One push to an erased record exhausted a node's memory

**How it showed.** A push of 1.2 MB, with one edit that named 14,000 files and 2,000 edits that named one each, took a node to 5 GB.

**Cause.** Each late edit wrote the space's whole open erasure again, with every hash.

**Fix.** Each hash waits in a row of its own, which counts against the subject's quota. An erasure takes 4,096 of them at a time.

**Test.** `TestLateEditsAddToAnErasureOnlyWhatTheyName` in `internal/shard/space/erase_files_test.go`.

**Cost.** Two new kinds of row, and a longer command to announce an erasure.

**Review.** The search of hostile sequences finds this bug on the old code, and not on the new. The fix was not taken out of its own test. Late edits that each name
the same files, or each make a child, wrote less than twice their size, for 500 edits and for 2,000.

# Unfinished uploads escaped both file quotas

**How it showed.** With quotas of 8 MiB, 40 uploads of one hash with different sizes left 120 MiB in the store. Uploads that ran at the same time
could do the same.

**Cause.** The parts of each size and of each connection were kept, but the file was counted once.

**Fix.** A subject's parts for another size are removed. Once its parts add up to twice the file, so are those that are not needed.

**Test.** `TestUnfinishedUploadsOfOneFileDoNotPileUp` in `internal/edge/files/files_test.go`.

**Cost.** An upload that has been resumed lists its folder after each part. Parts have new names.

**Review.** The test fails if no parts are removed. Nothing else was tried.

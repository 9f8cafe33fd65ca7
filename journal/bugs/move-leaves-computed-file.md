# A move left a photo behind, and the collector deleted the only copy

**How it showed.** Version 1 kept a photo's hash and size in two fields, and version 2 converted them to a `file`. After a move the photo was missing
in the new space, and after the retention in the old one too.

**Cause.** A move took only the files whose whole reference was stored as text, while the collector goes by the hash.

**Fix.** A move, and an edit that follows one, also takes each file of the old space whose bare hash it holds. An erasure, which missed the same files, does likewise.

**Test.** `TestAMoveTakesAFileThatOnlyItsHashNames` and `TestAnErasureTakesAFileThatOnlyItsHashNames` in `internal/edge/files/files_test.go`.

**Cost.** A move of a record with other text that looks like a hash reads some of the space's rows of files twice.

**Review.** Bare hashes were tried in each way by which a value leaves a space's log, and an erasure missed them all: see
[erasure-misses-a-file-once-named-by-its-hash](erasure-misses-a-file-once-named-by-its-hash.md).

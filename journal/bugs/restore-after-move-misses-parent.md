# "Apply again" could not restore a parent that had moved

**How it showed.** A photo's caption was rejected because its job was deleted. The job later moved, and was deleted there. To apply the edit again with `restore` got 422, every time.

**Cause.** The space that kept the edit no longer had the photo, so it could not tell what was above it.

**Fix.** The space that decides the edit adds the restores of the deleted records above those that it names.

**Test.** "a second try restores a parent that has moved", in `TestMoves` in `internal/edge/api/move_test.go`.

**Cost.** None.

**Review.** With no restores added by the new space, the test fails. Nothing else was run against it.

# A Go client whose storage was full of edits never got their verdicts

**How it showed.** Edits filled the storage, and `Sync` never returned.

**Cause.** To record a verdict takes room, and the Go client kept none.

**Fix.** From its first edit on it keeps 1 MiB in reserve. A new edit must fit beside that. Any other commit that fails while there are
queued edits frees the reserve, and is tried again.

**Test.** `TestAStorageThatIsFullOfEditsDrains` in `client/storage_test.go`.

**Cost.** Format: the storage takes 1 MiB more, and an older client refuses it.

**Review.** If a failed commit does not free the reserve, the test never ends.

# An HTTP writer that uses two versions has a needless conflict with itself

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** An office writes the hours "3" at version 1. It reads them as 3 at version 2, and writes 4 with that base, but with the cursor that it had at first. The hours become 4, and "3" is listed as lost.
With no cursor it happens only if the second version cannot show all of the first write, as with "3.0". It happened in 16 of 500 random histories, and never with a fresh cursor.

**Cause.** [A write counts as stale](one-http-writer-two-forms.md) unless its base is what its writer last wrote there. A write at another version is never taken to be that.

**Fix.** None yet. A version was built in Go that compares the base with the earlier write through the lenses. It ended the conflict over "3", and the tests of two forms passed, but the conflict over "3.0" stayed.
It changes how edits merge, so the SDK and the reference would need the same change, and it was not kept. To trust every write at another version would let the second of two forms undo the first in silence again.

**Test.** `TestAWriterHasNoConflictWithItsOwnWriteAtAnotherVersion` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** None.

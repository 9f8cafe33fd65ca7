# Any writer could destroy a crewmate's confirmed photo

**How it showed.** Mallory cleared the field that held Ana's photo, and named the photo in an edit to an erased record. Its bytes were deleted at
once.

**Cause.** Every file that a late edit named was erased, unless a record named it at that moment.

**Fix.** Such a file is spared if the space's records, conflicts, kept edits, log or mentions name it.

**Test.** `TestALateEditErasesOnlyTheFilesThatAreItsOwn` in `internal/shard/space/erase_files_test.go`.

**Cost.** The leader reads the space's history once for each round of late files.

**Review.** A late edit could still erase a file that nothing had ever named. That has [its own entry](late-edit-erases-an-unnamed-file.md).

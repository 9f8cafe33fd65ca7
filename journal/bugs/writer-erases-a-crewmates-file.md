# Any writer could destroy a crewmate's confirmed photo

**How it showed.** Mallory cleared the field that held Ana's photo, and named the photo in an edit to an erased record. Its bytes were deleted at
once.

**Cause.** Every file that a late edit named was erased, unless a record named it at that moment.

**Fix.** Such a file is spared if the space's records, conflicts, kept edits, log or mentions name it.

**Test.** `TestALateEditErasesOnlyTheFilesThatAreItsOwn` in `internal/shard/space/erase_files_test.go`.

**Cost.** The leader reads the space's history once for each round of late files.

**Review.** By reading, a late edit can still erase a file that has been uploaded and that nothing has ever named, if its writer knows the hash. The server cannot tell that
from the late edit's own file, which P18 says must go, so it stays as it is.

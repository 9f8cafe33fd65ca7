# The repair of a damaged SQLite file ran an edit that somebody had typed into a note

**How it showed.** A note held a line in the form of a stored row. After Ana's file was repaired, that edit was sent under her token.

**Cause.** The repair searches the file's raw bytes, which include other people's values, and a row's checksum had no secret.

**Fix.** Each row begins with a random seal of the file's own, which has a copy in `FILE.seal`. The repair takes only rows with that seal. An older
file is sealed when it is next opened.

**Test.** "the repair of a SQLite file %s takes no row that somebody typed" in `js/client/test/storage/damage.test.ts`.

**Cost.** 21 bytes for each row, one table and one small file.

**Review.** All three cases fail with an empty seal. Nothing else was tried.

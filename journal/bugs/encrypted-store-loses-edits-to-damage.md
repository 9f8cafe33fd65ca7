# An encrypted SQLite file lost its pending edits to 16 damaged bytes

**How it showed.** With the file's header damaged, a plain store gave up all its pending edits, and an encrypted one none.

**Cause.** A repair searches the raw bytes for rows of text, and encrypted rows were all bytes.

**Fix.** The queue, the rejected edits and the device's own row are sealed and then stored as text.

**Test.** "an encrypted SQLite file with no header" in `js/client/test/storage/damage.test.ts`.

**Cost.** Those rows take twice the room, and can be told from the others. An older SDK would take them for damage.

**Review.** The test passes without this fix, because [a later one](damaged-sqlite-loses-long-edits.md) finds the same rows in the leaf pages.
With both out, it recovers none of 20 edits.

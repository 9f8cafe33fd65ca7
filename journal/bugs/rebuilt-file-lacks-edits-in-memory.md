# A rebuilt SQLite file lacked edits that the app still had

**How it showed.** A commit found the file corrupt, and it was rebuilt without some pending edits. They still showed, and were lost if the
app closed before sending them.

**Cause.** Only the commit's own rows were written to the new file.

**Fix.** After a rebuild the store writes again all that the server cannot send.

**Test.** "a file that is rebuilt while it is open gets from memory the edits that it has lost" in `js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** If the store does not write again, the test finds 1 edit of 21.

# One bad page in a SQLite file lost every long edit and every photo

**How it showed.** With the header or the root page overwritten, 20 of 20 pending edits of 54 KB were lost, though their own pages were whole. With `/expo-sqlite`, such a file could never be opened again.

**Cause.** The repair used SQL, which needs those pages, and a search for whole lines. SQLite splits a long row over several pages, and a photo is no line. An Expo driver cannot reach the file at all.

**Fix.** The repair reads SQLite's leaf pages itself, with their overflow pages and the journal. `/expo-sqlite` and `/sql` take two functions from the app, which rename the file and read it, and then repair it in the same way. That was tested with the stand-in for expo-sqlite, and not on a phone. An app that gives neither still gets an error, and the file is left as it is.

**Test.** "that has lost the header keeps long edits and photos, and takes more" and its variants in `js/client/test/storage/damage.test.ts`.

**Cost.** One more optional argument. An edit is still lost if the damage is in one of its own pages.

**Review.** If the repair takes no rows from the leaf pages, six variants of the test fail. One keeps 1 edit of 21.

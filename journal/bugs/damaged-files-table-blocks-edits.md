# One bad page among the photos made every edit fail

**How it showed.** With the root or the index of the table of files overwritten, each edit failed with "database disk image is malformed", and a restart did not help.

**Cause.** An edit first checks the reserve, which is kept among the files. Only calls on rows started a repair.

**Fix.** Any call that finds the damage starts the repair. Calls take turns, so none uses a file that another is replacing.

**Test.** "that has lost the root of its files keeps long edits and photos, and takes more" in `js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** If calls on files start no repair, the test fails for the plain, the encrypted and the Expo file.

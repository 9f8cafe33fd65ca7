# Between the news of a restore and the download, a device hid its colleagues' items

**How it showed.** In the promise check's run of restores, with seed 8300. A device had a pending edit to an array that a later version shows as a list, and had since received its colleagues' items. On hearing of a restore it showed only its own.
That lasted until it had connected again. Nothing wrong was stored by that edit, but another that was made meanwhile began from the wrong array.

**Cause.** The device drops its catalog at a restore. It kept the old lenses, but merged pending edits as if no later version than their own had been published. The array was then one whole, and the last write won.

**Fix.** While the catalog lacks a version under which a space's records were written, pending edits merge with those records as if all such versions had been published. The SDK and the Go client both do so.
They do not remember which had been rolled back, so in that interval a rule that only a withdrawn version has may decide what is shown.

**Test.** "a colleague's item stays on show between the news of a restore and the download" in `js/client/test/restores.test.ts`, and `TestAColleaguesItemStaysOnShowBetweenTheNewsOfARestoreAndTheDownload` in `client/restore_test.go`.

**Cost.** The SDK compiles the lenses once more in that interval.

**Review.** A second reader saw the tests of both clients fail without the fix, and otherwise attacked it only by the run of restores.

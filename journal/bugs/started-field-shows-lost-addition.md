# After a restore, a device shows a lost addition in a sum that starts from another field

**How it showed.** In the promise check's run of restores, with seeds 8186 and 8187, devices that had downloaded the restored space showed 49 for a sum that the server then stored as 41. The field starts `from` another,
and had no value of its own in the backup. The device's pending addition had been made on top of one that the restore lost. The view is right once the edit has its verdict, and nothing stored is wrong.

**Cause.** Not known, since this was found from outside. The server [makes only the edit's own change](restore-counts-twice.md), and the device seems to show the whole value that was written. Other sums are shown rightly.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/started-field-shows-lost-addition.test.js`, which is expected to fail.

**Cost.** None.

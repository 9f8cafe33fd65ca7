# After a restore, an acknowledged create shows on a lost record from the other side of a partition

**How it showed.** In `make promises-restores-3 SEED=9874`, as P1 in five reads of one device, and then with a scripted server. Ana's create of a tag is pending, and her device has a colleague's alarm with that id. A restore loses the alarm, so the server applies her create.
Until the download comes, her device shows one record with the values of both. Nothing stored is wrong.

**Cause.** By reading, the records from before a restore stay on show until the download, and a create is shown on whichever of them has its id. The verdict can come first.

**Fix.** None yet, and no fix has been built. The device could take that verdict as proof that the alarm is gone, but would then have to show its old records without one of them.

**Test.** "an acknowledged create does not show on a lost record across a partition" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.

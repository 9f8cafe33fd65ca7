# An acknowledged edit goes from a copy of its record that has since moved back

**How it showed.** In the promise check's main run on five nodes, with seed 9048. A device added a photo to a job that had just moved from its first space to a second, and showed the photo on the copy in the second.
The edit was forwarded and applied there, and the job went back to the first space at once. It then went to a third and back again, and the device was relaunched.
Half a second after the verdict, the device still showed the copy in the second space, but without the photo. A second later that copy had gone, and the next one had the photo. Nothing stored was wrong.

**Cause.** It is not known. The copy was from before the forwarded edit, so the second space's feed was behind, and the device had stopped showing the edit on top of it.
The places to look are `showOver`, `forwarded` and `passBarrier` in `js/client/src/sync/arrivals.ts`, when a record comes back to the edit's own space.

**Fix.** None yet, and no code has been written for it.

**Test.** None yet. It has shown in one read of six main runs.

**Cost.** None.

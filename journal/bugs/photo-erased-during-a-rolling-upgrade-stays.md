# A photo that is erased during a rolling upgrade can stay

**Found by** an independent test of the fixes to the cluster.

**How it showed.** In 3 of 7 runs, with one node still on release 0.2, the photo of a job that had moved and come back was served long after its erasure.

**Cause.** Probably a leader of 0.2 still has [its own bug](erased-photo-stays-after-a-job-came-back.md). Who led was not checked.

**Fix.** **It is still open.** The changelog says to erase only after the upgrade.

**Test.** None.

**Cost.** None.

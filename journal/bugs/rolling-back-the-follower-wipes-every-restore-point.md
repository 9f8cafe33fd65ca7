# Going back to a follower of release 0.2 removed every restore point

**Found by** an independent test of the fixes.

**How it showed.** A follower of release 0.2 took over an archive from the new one, and removed all 10 points. Nothing had been erased.

**Cause.** [A fix](old-erasure-wipes-the-restore-points.md) put a second word in each mark of erasure. We had thought of the upgrade, and not of the way back.

**Fix.** The new marks have a field of their own, which release 0.2 ignores.

**Test.** `TestFollowersOfTwoReleasesSeeNoErasureInEachOthersPoints` in `internal/ops/backup`. It does not compile without the fix, so only the tester's script was seen to fail.

**Cost.** None.

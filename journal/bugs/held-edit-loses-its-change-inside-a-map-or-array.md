# A held edit loses its change inside a map or an array

**Found by** an independent test of backups and restores.

**How it showed.** A rule held Ana's edit, which added a hazard, and her next edit added another. Once released, the first was applied without its hazard.

**Cause.** It is [that of the lost change inside a map](restore-loses-a-change-inside-a-map-or-array.md).

**Fix.** The same replay.

**Test.** `TestAHeldEditEndsAsIfItHadNotBeenHeld` in `model/resolve/turns_test.go`.

**Cost.** That of the replay.

# A program's held edit empties a wrapped array

**Found by** an independent test of the fixes to merging.

**How it showed.** A program saved [Ana] as [Ana, Bo], which was held, and then as [Bo]. After the release the array was empty, with a conflict. Release 0.2 gave [Bo].

**Cause.** Since a shifted array is no longer cut into parts, the second save only removed Ana. [The replay in turn](restore-loses-a-change-inside-a-map-or-array.md) found [Bo], but was not used: no cursor shows that a program has seen its own held edit, so the two seemed to race.

**Fix.** A later op of the same program is no rival in itself. The replay decides, by its base.

**Test.** `lab/bugs/moves-and-repeats.test.js`, for a merged text too.

**Cost.** None.

# A receipt of 0.4 on a moved job answers a program's new edit

This is open. It is what is left of [a bug that a model found and fixed](new-edit-under-a-lost-number-counts-as-a-repeat.md). [Its script](../../lab/open/operators/new-edit-is-dropped-if-04-applied-another-under-its-number.mjs) shows it.

**How it shows.** A backup of 0.4 has a program's edit to a moved job, and lacks its number. After the restore the program goes on from the `gap` with a new edit to that job, which is acknowledged and has no effect.

**The cause.** The receipt has no digest, so it cannot tell a new edit from the same one. By reading, the receipt that the release of a held edit writes is alike, in any release.

**Why it is open.** To apply the edit would count a true repeat twice. To reject it as `maybe_repeated` would tell the program, but would also reject true repeats that work today, such as those of the PostgreSQL source. That was not tried.

# A sweep hid a store's records from the release that wrote it

**How it showed.** A store of release 0.3 still owed a VACUUM, as it does after an erasure on a full disk. Release 0.4 loaded it and stopped before its first commit. Release 0.3 then opened it without complaint, and showed 85 of 2,400 records.

**Cause.** A load makes up for a sweep that is owed, and the first sweep moves large rows to the padded table. Only the first commit raises the format, which is what keeps 0.3 out.

**Fix.** A sweep that an earlier release owes is a plain VACUUM. The rows move at the first erasure that 0.4 commits.

**Test.** "a sweep that an earlier release owes leaves the rows where that release looks for them" in `js/client/test/storage/sweeps.test.ts`, which fails without the fix.

# A change in an ignored column doubled every record of a file with no ids

**Found by** an independent test of imports, which left no script.

**How it showed.** A column with the day of the export was ignored, and each day's import made all the records again.

**Cause.** Made ids took in the ignored columns, on purpose, to tell rows apart. Equal rows are told apart by their turn anyway.

**Fix.** They are left out. The ids that earlier releases made are still looked for. New ids differ from all of those, or one row's new id could be another's former one, and hide it.

**Test.** `TestAnIgnoredColumnHasNoPartInAMadeID` in `internal/ops/cli`, which failed without the fix.

**Cost.** 50 more bytes of memory for a row with no id. Rows of two files that differ only in an ignored column are now one record.

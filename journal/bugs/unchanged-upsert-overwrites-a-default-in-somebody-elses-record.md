# An unchanged upsert overwrites a field that had its default, in a record that no import made

**Who found it.** An independent test of the fixes to imports, by a model, in 1 of 135 random records. Release 0.4 left the field alone.

**How it showed.** A technician made a job, and that night's file had a row for it, whose priority was the default. She then changed the priority. The next night's file was the same, and took her change back, with a conflict.

**The cause.** A cell that needs no write is [said](../what-a-row-said.md) if it differs from the base, or if the space names it as unsaid. A record that no import has written has no base, so the default stood in for that, and the space named nothing. The cell was left out, and on the next night it looked new.

**The fix** is in `merger.field`, in `internal/ops/importer/merge.go`. Where there is no base, every filled cell is said.

**The test** is `TestACellThatEqualsTheDefaultIsKnownFromTheFirstUpsertOfSomebodyElsesRecord` in `internal/ops/cli`. The fix costs nothing: the second night used to say those cells.

**Review.** A model that had not written this played three nights on 36 records that no import had made, with a number, a sum and a merged text that have defaults. Every number and sum was right, and no unchanged cell took back an edit. Six texts merged an edit with a changed cell, as in release 0.4. Unions and lists were not played.

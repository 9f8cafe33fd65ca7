# An export failed for an item that had never moved

**Who found it.** An independent test of the fix to [an export that dropped an item](export-drops-an-item-that-changes-jobs.md), by a model. No release has it.

**How it showed.** The schema extracted an array. A job moved during an export, and its space was busy enough that its log was trimmed meanwhile. The export failed, and said that an item had changed records. A long export of a busy cluster would have failed every time. Release 0.4 finishes it.

**Cause.** The search for such items reads the log, and took a trimmed log for a find.

**Fix.** The export then asks each record that has come or gone. Its own history travels with it, and says when an item last went to or from it.

**Tests.** `TestATrimmedLogFailsNoExportWhoseItemsKeepTheirRecords` in `internal/edge/api`. The test beside it now also has a trimmed log.

**Cost.** One more read for each such record. The export still fails needlessly if that record's own history has been trimmed past the export's start too. With a trimmed log it does not notice an item of a list's entry, or one whose record has yet to finish leaving when the export ends.

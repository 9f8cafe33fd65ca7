# An export left out a record that changed its collection

**Found by** an independent test of the back office.

**How it showed.** A record that crossed a partition during an export was nowhere in it, nor was an item that went to an earlier record's list. The opposite changes gave each twice.

**Cause.** Each page showed the space as it was then, and only moves between spaces were followed.

**Fix.** All pages of a space show it as of the first one, from the records' histories. Any replica can answer so, and erasures apply at once, which a pinned snapshot would not allow. Entries that have changed parents are found from the log, or from their table once that is trimmed. A first version still lost a record that both moved and changed its collection, in 2 of 22 exports under load. Such a record is now fetched as of the moment at which it was found.

**Test.** [`TestAnExportHasEachRecordAndItemOnceWhileTheyChangePlaces`](../../internal/edge/api/export_test.go), and `TestAnExportFetchesARecordThatHasMovedAndThenChangedItsCollection` beside it.

**Cost.** A record that has changed since is rebuilt from its history. If that has expired during the export, the record is shown as it is now.

# Write-back put a stand-in over the database's value

**Found by** an independent test that played a utility's working days, by a model.

**How it showed.** A newer app entered `48213 m3`, which the source's version cannot read. The row's 48100 became 0.

**The cause.** The source never looked at `Shapeshift-Untranslated`.

**The fix.** Such a column is left alone, and the row is listed. A new record waits for its row, since the column's default would come round and replace what was entered.

**The test** is `TestAStandInIsNeverWritten`.

**The cost.** The header names at most 16 fields, so a record with that many has none of its columns written.

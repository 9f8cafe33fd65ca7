# A PostgreSQL source that started as new could not write to a record that had moved

**How it showed.** Once the source's schema was dropped, as the guide asks when its version is retired, every job that had ever changed its crew was refused as `id_taken` for good, and so were its parts.

**The cause.** The first copy sends creates. A create of a live id is an update, unless the record has moved to or from that space.

**The fix.** After that rejection the source sends an update of every field, with no base, so that whatever differs is a conflict. If the record has left the row's space, it is moved back.
To take the record's values as the base would have overwritten the field's work in silence.

**The test** is `TestASourceThatStartsAsNewWritesOverRecordsThatHaveMoved`.

**A record that had never been in its row's space** got a twin, since the create there met nothing. A copy now begins by listing the records that have no shadow, in every space that the table can name.
A new row whose id is only elsewhere takes the path above. To ask each space about each id would cost spaces times rows. A first copy to an empty cluster reads nothing, and any other reads the parents' collections once.
The test is `TestAFirstCopyFindsARecordThatWasNeverInItsRowsSpace`.

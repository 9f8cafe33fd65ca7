# A source that started as new said nothing of records that had no row

**Found by** an independent test that played a utility's working days, by a model, and a check, by a model, of what the project's own documents admitted.

**How it showed.** Jobs that were raised while it was replaced never became rows, and jobs whose rows had been deleted stayed open.

**The cause.** Write-back began at the end of each log, and the copy looked only at rows.

**The fix.** The first copy lists such records as `no_row`. The source cannot tell the two cases apart, so it neither deletes nor inserts. To delete the line makes the row.

**The test** is `TestRecordsThatHaveNoRowAtTheStartAreListed`.

**The cost.** A copy reads the records once more. A source still cannot change its version and keep its shadows, so what differs at the new start is a conflict.

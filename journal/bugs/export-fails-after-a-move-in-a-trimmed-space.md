# An export fails if a space both trims its log and has a move

**Found by** an independent test of the later fixes.

**How it showed.** It ends with an unexpected end of file.

**Cause.** This came with [following moves](export-leaves-out-a-record-that-moves.md), whose bug was silent and so worse. The export reads the log from its own start.

**Fix.** Moves are read from the spaces' seats, which are never trimmed. Those have only a record's last stay in a space, so the export no longer works out from positions whether it has sent a record. It keeps a hash of each id that it sends.

**Test.** [`TestAnExportOutlastsMovesThatTheLogHasLost`](../../internal/edge/api/export_test.go). A first test, which paused the export by not reading it, was unreliable on busy cores.

**Cost.** The node keeps 8 bytes for each exported record, in a temporary file of its data directory once that is over 32 MiB. After a page of a space that has had a move, it reads all of that space's seats.

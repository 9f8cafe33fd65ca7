# An export fails if a space both trims its log and has a move

**Found by** an independent test of the later fixes.

**How it showed.** It ends with an unexpected end of file.

**Cause.** This came with [following moves](export-leaves-out-a-record-that-moves.md), whose bug was silent and so worse. The export reads the log from its own start.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `internal/edge/api/export_known_test.go` is expected to fail. A first test, which paused the export by not reading it, was unreliable on busy cores.

**Cost.** None.

# An export dropped or repeated an array's item that changed jobs

**Who found it.** An independent test of the office's tools, by a model.

**How it showed.** A part went to another job while the jobs moved between spaces. The file lacked it or had it twice, and the command exited 0.

**Cause.** The check for that race knew only the entries of lists, which are records.

**Fix.** At its end the export searches the log of each space that has had a move. If an item has gone to or from a record that moved meanwhile, it fails and says why.

**Test.** `TestAnExportFailsIfAnItemOfAnArrayChangesRecordsWhileOneMoves` in `internal/edge/api`.

**Cost.** It may fail although the item was there once. Under the finder's load, in which every part does this all the time, no export succeeded. It needs node protocol 22.

**Review.** An independent test, by a model, took 22 exports under 1,267 moves, in a schema with an extracted array whose items stayed put. All finished, with each job once. A slow export of a busy space [failed needlessly](export-fails-when-a-log-is-trimmed.md), which is mended.

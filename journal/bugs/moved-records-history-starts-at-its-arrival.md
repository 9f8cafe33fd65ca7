# A moved record's history starts at its arrival

**Found by** an independent test of the core under load.

**How it showed.** After a move, the record's history has only the writes that still stand, under `earlier`, and says `complete: false`. The old space answers 404. A value that had been overwritten, and whose conflict was settled, is only in the old space's `log`. The guide to moves said that the history goes along, and P12 says that it has the value.

**Cause.** A history is read from one space's log. A move carries cells and open conflicts, and no entries of the log.

**Fix.** None, and none was built. Carrying the entries needs a new format for moves, and another copy for erasure to reach. Reading the old space's log for the new space's reader would show one crew what another had overwritten. The guides now say where the events are, which is no fix. Nothing is lost, and the answer says that it is incomplete.

**Test.** [history-of-a-moved-record.test.js](../../lab/bugs/history-of-a-moved-record.test.js) is expected to fail.

**Cost.** None.

# A moved record's history starts at its arrival

**Found by** an independent test of the core under load.

**How it showed.** After a move, the record's history has only the writes that still stand, under `earlier`, and says `complete: false`. The old space answers 404. A value that had been overwritten, and whose conflict was settled, is only in the old space's `log`. The guide to moves said that the history goes along, and P12 says that it has the value.

**Cause.** A history is read from one space's log. A move carries cells and open conflicts, and no entries of the log.

**Fix.** Since 0.4, [each space serves its own part](../history-across-spaces.md), and the present one names the others.

**Test.** [history-of-a-moved-record.test.js](../../lab/bugs/history-of-a-moved-record.test.js).

**Cost.** A former space rebuilds the record from its log.

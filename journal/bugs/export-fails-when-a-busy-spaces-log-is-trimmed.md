# An export broke off because a busy space had trimmed its log

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** Nothing had moved.

**Cause.** This came with [the fix for records that move](export-leaves-out-a-record-that-moves.md). It read the log of every space that had changed.

**Fix.** A space says whether any move has taken a step there, and only then is its log read.

**Test.** `TestAnExportOutlastsTheLogOfABusySpace`, which failed without the fix.

**Cost.** An export still failed if a space had [both a move and a trimmed log](export-fails-after-a-move-in-a-trimmed-space.md), which was fixed later.

# A retry showed a word that a colleague had removed

**Found by** an independent test of the fixes.

**How it showed.** A stale form was saved while a colleague's word was on show, and was rejected. The colleague removed the word. The retry showed it again until its verdict. The server was right.

**Cause.** [The fix for pending texts](word-vanishes-under-pending-writes.md) notes the text that was on show, and a retry kept that note.

**Fix.** An op that is made again shows as written, in both clients.

**Test.** `js/client/test/pending-merges.test.ts` and `model/resolve/shown_test.go`.

**Cost.** None.

# The mark of an untranslated value in an item named the wrong writer or array

**Found by** the comparison with recorded histories of release 0.1.

**How it showed.** In one history, a value that Bo had written at version 3 was put down to Ana, whose version 1 cannot write that field. In three, the array had the reader's name and not the writer's. The test had been loosened to let both pass.

**Cause.** A mark named the last cell that set the failing side of the lens. But a merged cell may set forms that its author's version lacks.

**Fix.** A cell counts only if its author's version has a form of the array on that side, and the array is named as that version names it. Both languages do so. If no such cell is left, the mark names no writer. It still names the last such writer of the array, who need not have changed that item: a record does not keep more.

**Test.** The last story of `spec/vectors/lenses/items.yaml`. `isSameMark` now compares the names exactly, and the authors too, wherever a mark names a writer.

**Cost.** None.

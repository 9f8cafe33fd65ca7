# A removal took the wrong member if a wrong lens needed the whole array

**Found by** an independent test of [the check of pairs](an-amendment-removes-the-wrong-figure.md), by a model.

**How it showed.** A wrong lens divided depths by 10 and reversed them, and failed on an array of one. Ana removed the 30 on show, which was the 300. The amendment removed the 200, and nobody was told.

**Cause.** The check sends each item alone through the wrong lens. If that gave nothing, nothing spoke against pairing the items by their places.

**Fix.** Such a lens is tried with an array of the item's copies. If that fails too, two items that differ are no pair, and the write has a conflict.
The second rule alone would be safe, but would give a needless conflict to each change of a pair of coordinates under a wrong divisor.

**Test.** Three cases of `TestAnAmendmentRemovesNoFigureInPlaceOfAnother` in `model/resolve`.

**Cost.** A misled write under such a lens runs it again for each item, on at most 64 copies.

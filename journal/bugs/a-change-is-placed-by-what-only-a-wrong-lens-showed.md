# A change was placed by what only a wrong lens had shown

**Found** by an independent reader of this round.

**Symptom.** After an inverted filter was amended, the removal of an error code removed a true reading. A word typed among words that could not be paired landed elsewhere. Nobody was told.

**Cause.** Figures were paired by place, though each lens had selected its own. A pure addition to a text was never doubted.

**Fix.** Figures are not paired if each translation has one of its own that the source has unchanged. Any change to a merged text whose words cannot be paired has a conflict.

**Test.** `TestAChangeWhosePlaceOnlyAWrongLensGaveIsAConflict`.

**Cost.** A needless conflict if converted figures happen to equal others in the source.

**Review.** An independent test, by a model, found that this held only for figures that no lens converts. [The lenses now check each pair](an-amendment-removes-the-wrong-figure.md).

# An amendment kept the order that a wrong lens had given

**Found** by an independent test of the fix to misled writes, by a model.

**Symptom.** A lens reversed a route, and Ana removed a stop. After the amendment every version had the route reversed. Release 0.4 had it right. In both, a figure that she retyped in a swapped pair ended in the other place.

**Cause.** The correction translated each item anew, but took their order from the saved value, as if she had chosen it.

**Fix.** Unless she has moved an item, those that she kept take the right order. If the orders differ, and she has removed one value and added another, she may have retyped it, so the write is not corrected and has a conflict.

**Test.** `TestATransplantMakesNoGuess`, and `TestAnAmendmentRemovesNoFigureInPlaceOfAnother`.

# A figure that is typed over a wrongly shown sum drops the loose items

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A wrong lens showed 29 items as 9 boxes, and Ana typed 1. The sum became 12, and neither side of the conflict had the 5 loose items.

**Cause.** Finer units kept their remainder only if the typed figure was the true one.

**Fix.** They always keep it. The judge of the random histories had expected the loss, and now expects the remainder.

**Test.** [`corrected_test.go`](../../model/resolve/corrected_test.go).

**Cost.** None.

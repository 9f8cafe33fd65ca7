# The judge calls a sum wrong that moves just before it is repaired

**Found by** `fleet faults --moves --nodes 3 --faults 33 --rate 600 --seed 51041`.

**How it showed.** As a breach of P1: the 12 changes of a job's weight added up to 55,898.69, and it read 58.75. The job had begun to move 270 ms after its lens was amended.

**Cause.** The check was wrong. It judged an arrival as it does a repair, and so required every sum to add up by the new lens. But a record moves unchanged, and its new space then repairs it. No later check of that sum failed, nor did the final one.

**Fix.** An arrival has a rule of its own: every field must read as it did when the record left. That is stricter than before for fields with lenses, which an arrival had been allowed to change after any amendment. Sums are still added up at each repair and at the end. The recorded history then passed.

**Test.** `TestARecordMustArriveAsItLeftAndAddUpInTheEnd` in `lab/judge`.

**Cost.** None.

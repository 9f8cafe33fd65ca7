# A backlog of edits made under a wrong lens stalled its space

**Found** by an independent reader of this round, in code that no release has had.

**Symptom.** 100 small edits of a text of 100 words took 8 s to sync after an amendment, and other writes to the space waited.

**Cause.** A corrected write has a note. After a step with a note, the shortcut derives a head from the whole record, which corrects every earlier write again, and then declines.

**Fix.** The shortcut declines at once for a field whose writes may be corrected. The full resolver keeps its claims from one edit to the next. 150 edits take 0.7 s and 600 take 4.5 s on a busy machine.

**Test.** `TestOnlyAnAmendedFieldWithPiecesMayBeCorrected` checks which fields are meant. No test checks the time.

**Cost.** A contested write to such a field always reads its record.

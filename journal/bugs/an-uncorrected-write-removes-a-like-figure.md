# A write that could not be corrected removed a figure that was spelled alike

**Found** by an independent test of the fix to misled writes, by a model.

**Symptom.** A wrong lens added 1, and showed [2, 3, 4]. Ana removed the 2. The amendment left [1, 3], and nobody was told. Release 0.4 has it too.

**Cause.** The correction rightly gave up. But the conflict was opened only if the field lacked what she had removed, and it had another 2.

**Fix.** If the base is known to be a wrong lens's and its values cannot be paired, any change is a conflict, except an addition at the end.

**Test.** `TestARemovalThatCannotBePlacedIsAConflictEvenIfItsFigureIsThere`.

**Cost.** A needless conflict where the write would have merged rightly as it came, as when a wrong filter hid one of two equal values.

# A program saves a wrong lens's figure, and nobody is told

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A program read 30 m through a wrong lens, and after the amendment saved the record with neither `seen` nor `base`. The depth went from 300 cm to 3,000.

**Cause.** A figure that is sent back has the same bytes as one that is typed, so it was written.

**Fix.** It is still written. But if it is exactly what a former function shows, and nobody has written the field since the amendment, the op has a conflict with itself that offers the replaced value.

**Test.** [`corrected_test.go`](../../model/resolve/corrected_test.go).

**Cost.** At most one needless conflict for each field of a record, where a program does mean that value.

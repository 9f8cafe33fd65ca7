# A kept location read null

**Found by** an independent test of migrations and rollbacks.

**How it showed.** A withdrawn version had cut a location into two numbers. Ana corrected it to "53.2,-1.5", and Bo replaced it with "by the gate". Ana kept her side, and the location read null.

**Cause.** Her lost side was only the latitude, and the winner had no longitude to join it with.

**Fix.** Whoever wrote a whole loses the whole to a write that stays whole or clears it (`losesWhole` in `model/resolve/field/parts.go`). So does the writer of a part, if that part alone would leave the whole null. The withdrawn lens still cuts writes, since devices on its version may still write its parts.

**Test.** The story "Whoever changed one part of a whole gets the whole back" in `spec/vectors/lenses/recut.yaml`.

**Cost.** None was measured.

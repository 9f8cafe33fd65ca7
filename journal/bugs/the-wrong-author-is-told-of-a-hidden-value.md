# The author of a removed photo is not the one who is told

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** Bo gave one member of a map a photo, and Cy changed another. An old app removed Bo's, and the conflict named Cy.

**Cause.** A map is one value, so only its last writer has a claim.

**Fix.** The history of the field says who put each lost value there, within its last 128 writes. Each gets the conflict.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), second group.

**Cost.** The history is read once for each such conflict.

# An increment starts a sum from a figure that nobody had

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A total followed parts of 10 and 20. Ana added 1 offline, while Bo gave the 20 to another job and added a part of 4,000. The total became 11, where one order gives 31 and the other 4,011.

**Cause.** The formula is evaluated on the ops that she had seen, but children are found by their present parent.

**Fix.** If the formula reads other records, and her base differs from its figure with nothing known to explain that, the op has a conflict that offers her figure. If she has had an edit rejected since her cursor, or holds only a part, the evaluated figure still stands with no conflict.

**A wrong step.** We first started the sum from her base, which gives 31 with no conflict. [An older test](../../lab/bugs/sums-and-formulas.test.js) then found a rejected increment in the sum: another space had rejected it as `parted`, and this one never heard. So a space can never rule out a rejection.

**Test.** [`sums_test.go`](../../model/resolve/sums_test.go).

**Cost.** The formula is evaluated twice for the increment that ends it.

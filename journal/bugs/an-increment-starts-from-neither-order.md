# An increment starts a sum from a figure that nobody had

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A total followed parts of 10 and 20. Ana added 1 offline, while Bo gave the 20 to another job and added a part of 4,000. The total became 11, where one order gives 31 and the other 4,011.

**Cause.** The formula is evaluated on the ops that she had seen, but children are found by their present parent.

**Fix.** If her base differs from that figure, and no rejection, restore or amendment can explain it, the sum starts from her base. Where the server cannot be sure of that, there is a conflict that offers her figure. If she has had any edit rejected since her cursor, or holds only a part, the evaluated figure still stands with no conflict.

**Test.** [`sums_test.go`](../../model/resolve/sums_test.go).

**Cost.** The formula is evaluated twice for the increment that ends it.

# People were told that they had lost a part which nobody had fought over

**How it showed.** Ana and Bo corrected their own parts of an address 18 times each. Cy then changed the city, over somebody else's. Besides that one conflict there were 34 with the earlier writes of Ana and Bo.

**Cause.** A write was spared only if its change was still in the record. One that its own author had replaced was not.

**Fix.** A write is also spared if the result is the same whether its change comes just before the winner's or just after.

**Test.** The vector "a part that is changed again is lost only by the last to have changed it" in `spec/vectors/lenses/chains.yaml`.

**Cost.** None.

**Review.** With the fix taken out of Go, the vector fails. We tried nothing more.

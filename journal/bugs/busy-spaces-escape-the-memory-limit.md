# An overloaded leader remembers more than `--indexed-ids` allows

**Found by** the measurements of release 0.2, which listed it as a known issue.

**How it showed.** `--indexed-ids` and `shapeshift_marks_bytes` left out the spaces that were at work, and under overload nearly all are.

**Cause.** A space's memory was counted only while it lay in the list of idle ones.

**Fix.** It is counted after each transaction. If there is too much, idle spaces lose theirs first. If the other spaces at work still exceed the limit by themselves, this one loses its own. What a transaction builds is still not counted until that ends.

**Test.** `TestTheMemosOfSpacesThatAreAtWorkAreCountedAndBounded` in `internal/shard/lead`.

**Cost.** A leader whose busy spaces do not fit reads them again more often than before.

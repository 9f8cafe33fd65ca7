# A write to one field changed another

**How it showed.** Fields `a` and `b` are joined into one text, which is then split in another place. An old app, offline, wrote `a`, then `b`, then `a` again. After the third write `b` had a colleague's overwritten words again, and the change feed did not say so. A random history with long chains found it.

**Cause.** The third write took the place of the first, as a backlog's writes do. But the second had been merged on top of the first, and came out differently without it.

**Fix.** A write does not take the place of a cell that a later contested cell has read.

**Test.** The vector "a write does not continue a cell that a later one has read" in `spec/vectors/lenses/contests.yaml`.

**Cost.** Such a backlog keeps a cell for each turn between the two fields.

**Review.** With the fix taken out of Go, the vector fails. We tried nothing more.

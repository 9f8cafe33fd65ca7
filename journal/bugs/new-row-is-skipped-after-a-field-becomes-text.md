# An import can skip a new row once a number has become text

**Found by** an independent reading of the fixes.

**How it showed.** A file with no ids stores `7`. The field becomes text, and another file has an otherwise equal row with `007`, which counts as there already.

**Cause.** [The fix for doubled rows](same-file-doubles-its-rows-after-a-migration.md) also reads the row at the earlier version, where both are 7.

**Fix.** None. The stored id does not say how its row was spelled. That fix stays, since without it every row of an unchanged file is doubled, and erased records return.

**Test.** None.

**Cost.** None.

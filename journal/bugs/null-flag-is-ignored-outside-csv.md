# `--null` did nothing for NDJSON and queries

**Found by** an independent test of the back office.

**How it showed.** With `--null=-999`, a depth of -999 was stored, and the import succeeded.

**Cause.** The flag was only compared with cells.

**Fix.** It applies to every source. That changes the ids that are made for such rows, so they are also sought as release 0.2 made them.

**Test.** `TestTheFlagForNullsAppliesToNDJSON` fails without the fix.

**Cost.** None.

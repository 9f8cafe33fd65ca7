# An import replaced good references with spoiled ones

**Found by** an independent test of the back office.

**How it showed.** A data frame wrote `1.0` and a spreadsheet `4.00638E+12` or `#N/A`. An upsert stored them as references to nothing, and succeeded.

**Cause.** Only the column of ids was checked for those spellings.

**Fix.** Such a reference makes its row bad, unless the space or the source has that very id. Refusing them all would have refused true ids such as `2.0`.

**Test.** `TestASpoiledReferenceMakesItsRowBad` fails without the fix.

**Cost.** A record with such an id must be imported before those that refer to it.

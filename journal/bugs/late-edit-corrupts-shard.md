# One large late edit made all three replicas give themselves up

**How it showed.** An edit that had followed its record through 28 moves arrived a few bytes under 2 MiB. Every replica stored it, failed to read it
back, and declared itself corrupt.

**Cause.** `Edits.Pack` held the rows to the limit that readers apply, but packed columns, which are a little longer.

**Fix.** It uses columns only if they are within the limit.

**Test.** `TestEditsOfAnySizeCanBeUnpackedOnceTheyArePacked` in `model/wire/batch_test.go`.

**Cost.** None.

**Review.** The test fails if columns are used whatever their size. Runs of 1 to 1,000 edits, of one op or eight, at eight sizes up to the limit, could all be read
back once they were packed.

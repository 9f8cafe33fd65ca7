# An item's unchanged row is bad on every night once its former holder has moved

**Who found it.** Random stories of imported items showed it while imports were being fixed (seeds 1627, 1425 and 1226). An independent test, by a model, wrote its script. Release 0.4 has it too.

**How it showed.** Ana gave an imported part to another job, and its first job then moved to another space. The part's unchanged row was bad in every later upsert.

**The cause.** An item's base is kept with the record to which imports gave it, and had left the space with that. The row then seemed to give the item to a record that was not there.

**The fix** is `readDepartedBase` in `internal/ops/importer/departed.go`. If an item has no base, and its row names a holder that has moved, the import reads the base in that holder's space.
The first design had the old space read its copy of the departed holder, which would have lasted only as long as that copy.

**The test** is `TestAnUnchangedRowIsNotBadOnceItsItemsFormerHolderHasMoved` in `internal/ops/cli`.

**What is left.** A changed row is still bad until it names the item's present holder, since one edit cannot write an item in one space and its base in another. So is an unchanged one if the token may not read the other space.

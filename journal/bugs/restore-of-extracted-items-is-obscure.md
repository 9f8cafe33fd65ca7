# A refused `restore` spoke of a table that nobody had made

**How it showed.** A version restored an array from a rolled-back one, while the array's items were a collection. It was refused with `table "parts.source": a source of items is a part with one keyed array`, and no step or fix. A long run of random histories found it.

**Cause.** The step took over a lens that consumes the array, and only the catalog's last check noticed the empty collection.

**Fix.** The step refuses it, and says why.

**Test.** `model/schema/migration/testdata/scripts/restore-items`.

**Cost.** None.

**Review.** The script fails without the fix. The restore is refused as clearly if the same version has renamed the collection, or has just extracted the array. It is still allowed after `embed` or `drop`, and for another array of the table.

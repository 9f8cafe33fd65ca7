# The same file differed for ever in a field that is never empty

**Found by** a seeded test that imports random rows at each version of every recipe in the cookbook.

**How it showed.** A row had an empty cell for an extracted list's position, or for the field that tells the sources of a merged collection apart. After it had been imported, it still differed from its record.
The same test showed that a row whose upsert had made a filter hide its record was bad on the next run. [The check on hidden ids](import-drops-a-row-whose-id-another-collection-has.md) had caused that.

**Cause.** Such fields show a value even when they hold none. And a hidden record was compared only with what imports had written to it.

**Fix.** An empty cell says nothing of such a field. A hidden record is compared with its whole history, which includes what other versions wrote while it was hidden.

Such a row was still bad if it filled a field that follows a formula, since a history lacks that value. Passing over those fields was tried, and undone: a value that was not stored then counted as "already there". An upsert that takes a record out of sight now writes those fields too.

**Test.** `TestEveryRecipeStoresARowOrReportsIt` in `internal/ops/importer/recipes_test.go`. `TestTheSameFileSucceedsOnceAFilterHidesARecordWithAFormula` in `internal/ops/cli/import_upsert_test.go` failed before the last part.

**Cost.** None.

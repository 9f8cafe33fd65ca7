# Two rows are bad if one gives the other a visit, and keeps one of its photos

**Who found it.** The law of nightly upserts, on seeds 1020 and 1056, which a model ran among new ones.

**How it showed.** One row gave a visit to another, and listed that visit's photo under a visit of its own. Both rows were bad on every night, with a message that a record was new or had gone.

**The cause.** The row that took the visit dropped the photo, and looked for a row that claimed it. The first row did not, since its record had the photo already.

**The fix** is in `release` in `internal/ops/importer/items.go`. Such an item is left to the row that lists it, which is sent second and moves it back.

**The test** is `TestARowKeepsAnItemWhoseParentItGivesToAnother` in `internal/ops/cli`.

**The cost.** Between the two edits, the photo is below the other record.

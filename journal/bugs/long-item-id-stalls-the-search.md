# A late edit with a very long id could keep the search for it running for hours

**How it showed.** By reading, in a review of [the fix for namesakes](namesake-item-hides-a-taken-id.md). An id inside an array may be as long as the edit allows. The search gave each item of the new space one suffix after another until it was that long, which takes gigabytes of copying for each item.

**Cause.** Only the records counted against [the search's bound](search-for-item-ids-stops.md).

**Fix.** The ids with suffixes count too. They are made only up to the length of the longest wanted id that has an `@`.

**Test.** `TestTheSearchForItemIDsPaysForItsSuffixes` in `internal/shard/space/collisions_test.go`.

**Cost.** A search for an id that has an `@` meets its bound sooner.

**Review.** The test fails without the fix. Ids with up to 500 suffixes are found, and ids that end in the middle of a suffix are not. Ten searches, two of them with an id of 1 MiB, took under half a second in all. We found no stall and no missed id.
The cost is steep for such ids: one of 40,000 bytes with an `@` uses up the whole bound on a single item of a record whose id has one letter.

# A late write to an unwrapped field did not show, after somebody had reordered the list over HTTP

**How it showed.** An old app moved a second visit to the front with the position `d0000`, which a write of a whole list also gives its first item. A new app's unseen write to the first visit's name then never showed. A review of [the fix for such writes](unwrapped-row-write-unseen.md) found it.

**Cause.** The server looked for an earlier position of the same length, and there was none.

**Fix.** It then takes a shorter position, which comes before all those that start with a lower-case letter.

**Test.** `TestAWriteToTheFirstRowShowsThoughAnotherHasTheLowestPosition` in `internal/shard/space/aim_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. A second reader tried the positions `0`, `!` and some that start with a space. They [hid the write](write-behind-hand-picked-position.md), and no longer do.

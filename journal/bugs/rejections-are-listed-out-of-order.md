# A space's rejections were not listed in the order in which they were made

**How it showed.** In an audit from the documents. A tablet changed one note on six days, in six launches, and all six edits were rejected. An admin who applied them again from the top of the list ended on an old note, with conflicts.

**Cause.** The list was in the order of the stored receipts: by writer, and then by a launch's number, which is random.

**Fix.** The list is in the order of the log. Rejections that took no place there come first. A reader who pages through it also misses none that is made meanwhile, unless it is one of those, or its edit had been forwarded and so has an earlier place.

**Test.** `TestRejectionsAreListedInTheOrderOfTheLog` in `internal/edge/api/read_test.go`.

**Cost.** Each page reads all of the space's receipts, although it holds only two pages of them at once. It reads the content of only those edits that it returns.

**Review.** With 200,000 rejections, by 200 writers in the reverse of their stored order, a page took 0.1 to 0.2 s. That time counts against the reader's budget. It grows with the number, so ten million or more,
which is five days of one subject's quota, could make a page outlast its wait. That was not run. By reading, each receipt that was held for sorting kept all of its stored bytes in memory, uncharged, and those can hold thousands of ids. Its texts are now copied.

# A move held a whole table of the new space in memory

**How it showed.** By reading, and then in a test. [The search for the ids of a move's items](move-renames-items-of-new-space.md) kept each page that it had unpacked until it ended, up to 256 MiB of records. No subject was charged for that memory (P17).

**Cause.** A pass lets go of its pages only if its source is a `lens.Sweeper`. A shard's view had one of the two methods, so the pass fell back on an ordinary scan.

**Fix.** The view has both. The search also goes on if its subject has no memory to spare, as the other reads do for which frozen records wait.

**Test.** `TestTheSearchForItemIDsKeepsNoPage` in `internal/shard/space/collisions_test.go`.

**Cost.** None.

**Review.** Its test fails without the second method. At the end of a search through 100 MB of records, each of 500 KB, the live heap had grown by 36 MiB. We did not try a node that is short of memory.

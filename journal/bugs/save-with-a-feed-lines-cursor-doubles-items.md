# A save with a feed line's cursor doubled an item

**Found by** an independent test of the back office.

**How it showed.** A reader that was more than a page behind got a job with two tags, and saved it with a third. One tag was then there twice, with no conflict.

**Cause.** A line has its records as they are now, but its cursor gave only how far the log had been followed. The save was compared with that older list.

**Fix.** The cursor also says when the line's records were read, and lists are compared with those of that time. To use that position as the edit's whole `seen` would have been wrong, since the reader's copies of other records are older. So conflicts are still judged by the earlier one.

**Test.** [`TestASaveWithTheCursorOfALineOfABacklog`](../../internal/edge/api/feed_cursor_test.go).

**Cost.** Such a cursor has one more part, which a node of 0.2 cannot read. It is sent only once the cluster speaks node protocol 20.

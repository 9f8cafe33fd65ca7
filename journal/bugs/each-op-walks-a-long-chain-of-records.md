# Each op of an edit walked all the records above or below its own

**Found by** a review of the limits, and then on a real node.

**How it showed.** With 4,000 records in a chain, one edit that updated each took 4.3 s of the node's CPU, or 7.6 s below a deleted root. One that deleted each from the top down, with no cursor, had not ended after 52 s.

**Cause.** What was known of the ancestors was dropped whenever one of them was written, and nothing was kept if one was deleted. Each delete looked at everything below it, and opened a conflict for all the unseen work there.

**Fix.** An edit remembers the deleted ancestors of each record until a link or a delete changes them, and the records whose work an earlier delete had seen. The update now takes 0.2 s. What is left is bounded: an edit of several ops is rejected as `too_large` after 4 million visits, and a conflict counts as 64. The first visit to a record below a delete is free.

**Test.** In [long_edits_test.go](../../model/resolve/long_edits_test.go), one test counts the steps. Another requires the same conflicts from random ops in one edit as in several.

**Cost.** An edit that would open over 65,000 repeated conflicts is rejected, and kept.

# A restore changes the rows of a field that became child rows

**Found by** an independent test of restores, by a model. It is open.

**How it shows.** A facility is Leeds. Bo's newer app adds a former posting, and Ana's older one enters "York", which leaves three postings. If she returns first after a restore, the posting in Leeds is gone, with no conflict. `lab/open/operators/restore-changes-the-rows-of-a-field-that-became-child-rows.mjs` shows it.

**Cause.** What the older app's write makes of the rows depends on the rows that are there. Writes of whole values are replayed in turn, and writes to items are not.

**Why it is open.** It needs a replay in turn that also rebuilds the book of items, with its ids, strays and removed items.

# A restore changes the rows of a field that became child rows

**Found by** an independent test of restores, by a model. It is open.

**How it shows.** A facility is Leeds. Bo's newer app adds a former posting, and Ana's older one enters "York", which leaves three postings. If she returns first after a restore, the posting in Leeds is gone. There used to be no conflict. `lab/open/operators/restore-changes-the-rows-of-a-field-that-became-child-rows.mjs` shows it.

**Cause.** What the older app's write makes of the rows depends on the rows that are there. Writes of whole values are replayed in turn, and writes to items are not.

**What was done.** If each write's base is the result of the one before it in turn, their values alone give the rows. A returning write that leaves other rows than those now opens a conflict, which offers them. `TestRowsThatARestoreHasChangedHaveAConflict` in `model/resolve` plays 16 stories: seven end with other rows, of which six had no conflict and all now have one. The other nine have none. To keep the offered side gave the former rows in five of the seven. It costs a returning write to such a field a reading of its history.

**Why it is open.** Writes that had raced form no such chain, and ids are not compared. The whole fix needs a replay in turn that also rebuilds the book of items, with its ids, strays and removed items.

# A job or an item that had been kept was gone after a restore

**Found by** an independent test of the core, by a model, in two stories. Release 0.4 has both.

**How it showed.** Ana kept her title against a job's delete, and Cy, who had seen neither, overwrote it. If the delete returned last from a restore, the job stayed deleted, and her keep was held for ever. So it was with a photo that she had kept against its removal, and then changed again.

**Cause.** A delete or a removal that returns last meets only the last write of each field, so the kept conflict never arises again. Another conflict could stand in for it only if that was the keeper's, or its author had seen the keep. One about an item never could.

**Fix.** Once the kept op is back, any open conflict over the same delete, or over the same removal of the same item, stands in. The judge of a record's life requires that undelete.

**Test.** `TestAJobIsKeptAgainIfAColleagueHadOverwrittenTheKeptWork` and `TestAnItemThatWasKeptAndThenWorkedOnIsKeptAgain` in `model/resolve`.

**Cost.** None. The removal of an item inside another still has no stand-in.

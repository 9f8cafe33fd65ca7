# A delete hid a record that had been in another space, with no conflict

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A part belonged to a job and to a maker. While it was away with its job and was written there, Ana deleted the maker offline. It returned, and her delete hid it untold. Likewise her delete of a customer was applied although an order of that customer's had moved in, where `record_in_use` was promised.

**The cause.** A record keeps the positions of its writes when it moves. Her cursor was compared with those, although they were another log's.

**The fix.** A cursor covers another record only if that was then in the same space as the op's own, by the pasts of the two seats. A past has no arrivals. So a record that has moved on since counts as having been there if it came with the op's own, or had been written there.

**The option that lost** was to doubt every record that has arrived since the cursor, as is done for programs. A job that is reassigned with its children is the usual case, and each offline delete of one would have had a conflict.

**What it costs.** Two reads for each record below a delete, if either has moved since the cursor. A child that came by itself, was never written in that space and has moved again gives a needless conflict.

**The tests** are `TestADeleteHasNotSeenARecordThatWasInAnotherSpace`, `TestADeleteHasSeenARecordThatHasMovedOnlySince` and `TestAnEntityIsInUseByARecordThatHasMovedIn`.

**Review.** A model played offline deletes of jobs that their authors had seen whole, after random moves and after 41 in a row. None had a conflict, but [that of a site which had gathered a job did](delete-conflicts-with-children-that-it-had-seen.md).

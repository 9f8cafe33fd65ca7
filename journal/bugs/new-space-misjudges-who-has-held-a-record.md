# A record's new space misjudged who had held it

**Who found it.** An independent test of [the guard of tenure](../who-has-held-a-record.md), by a model, and a review of its fixes. Release 0.4 had no such guard, so it applied both edits.

**How it showed.** It was wrong both ways.

- A job was taken from the blue crew, Ana then joined that crew, and the job moved to another space. She could add a child to it there, which her own space would have refused.
- Ana changed a part offline. The office gave the part to Bo's job, and moved that. Her work was refused, which her own space would have applied.

**The cause.** The new space has neither her leases nor the parents that the record has left behind. For the first it let her present token stand for all time, and for the second it had nothing.

**The fix.** The edit's own space has both, and a copy of the record as it left. When it sends an edit on, it says of each record that has left whether she had held it by then. The carrier passes that to the space that decides. A yes is enough. After a no, only tenures that lasted until the move, or came later, count.

Two other designs were considered. To send only the position at which the space met her would miss somebody who has changed crew. To send her leases would compare one space's positions with another's, and would not mend the second case.
To refuse in her own space would be wrong too, since she may hold the record in the new one.

**The tests** are `TestWorkOnAChildOutlastsTheMoveOfItsNewParent` and `TestAMoveGivesANewcomerNothingThatHerCrewOnceHad`, each with edits that are carried alone and together.

**What it costs.** A space reads its copy of each such record, once for a batch of edits by a token with a part. That was not measured. The messages between nodes have one more field, which a node of 0.4 ignores.

**Held edits.** The word of her own space is not stored with an edit that the new one holds. But a rule is asked only once the guards have passed an edit. So one that a rule has held counts as having held the records of its ops. `TestWorkOnAChildThatItsNewParentsSpaceHoldsIsReleased` shows it.

**Review.** A model that had not written this had scoped users add and change children offline, on real nodes, while their jobs were reassigned and moved once, twice, or away and back. None was refused, with either SDK, or across an upgrade from 0.4. Nor was any of 302 edits in 150 random stories that also had changes of token and of parent. After a restore only those were who had first come after the backup, as the guide to moves says.

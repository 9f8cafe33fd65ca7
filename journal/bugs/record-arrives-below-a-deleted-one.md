# A record that moved in below a deleted one went out of sight, with no conflict

**Who found it.** An independent test of the core and its promises, by a model, saw it once. The code of release 0.4 has the same cause.

**How it showed.** A part belonged to a job and to a maker. While it was away with its job, and was written there, Ana deleted the maker. The job came back, and the part was hidden with nobody told.

**The cause.** A delete and the work below it are compared when the later of the two is applied. Here they were applied in different spaces, and an arrival compared nothing. It is [the delete that comes last](delete-hides-a-record-that-was-in-another-space.md), in the other order.

**The fix.** If a parent that has not come along is deleted in the new space, the arrival opens a conflict on it for each piece of work in the records that it hides. It logs those as a repair does, so nodes and devices need nothing new. To keep the work undeletes the parent.

**The option that lost** was to refuse the move. The job could then never return to a space where anybody had deleted a maker of one of its parts.

**What it costs.** A read for each parent that a move leaves behind.

**The test** is `TestARecordThatComesBelowADeletedOneHasAConflict`.

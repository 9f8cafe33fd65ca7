# A restore lets an old app wipe an item of a wrapped list

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo cleared the lead, Ana added Dee to the crew unseen, and Bo named Cy. That gives [Cy, Dee]. After a restore in which Ana returned first it gave [Cy], with no conflict.

**Cause.** Bo's last write goes in front only if the book says that Dee had moved up. The book is kept in the order of arrival, in which she had not. Besides, no late write ever filled such a gap.

**Fix.** A write that follows one which returned out of turn is [replayed in turn](../replays-after-disorder.md). A late write fills the gap unless it meets a later claim.

**Test.** `TestAnOldAppThatRefillsAWrappedFieldKeepsTheNextItemAfterARestore` in `model/resolve`.

**Cost.** One more replay for each writer, after each write that returns out of turn.

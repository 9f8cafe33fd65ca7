# A cut and paste lost a hidden price if its author was promoted before she synced

**Who found it.** The model that fixed [the plain case](cut-and-paste-loses-a-value-that-the-rules-hide.md). Release 0.4 has it too.

**How it showed.** Prices were hidden from Ana. Offline, she cut a part from one job and pasted it into another. She synced with a supervisor's token. The price was gone, and nobody had a conflict.

**The cause.** The leader asked what the sending token may see, and not what the device had been sent.

**The fix.** A download gives its subject a lease on each slot that is hidden from her in a child's table, as it does on each label. Her first download with that slot begins the lease's gap. A removal has not seen a slot on which she had such a lease at its cursor.

The first design had a lease on each `hide` that spares a token. But then everybody who had no lease yet, such as the whole office after an upgrade, would have had a conflict for each removal. With leases on what is hidden, nothing changes for those who have always seen all. A key for each slot also covers rules that stop hiding it.

**The test** is `TestTheRemovalOfAnEntryHasNotSeenWhatTheRulesHideInIt`, with stories of promotions and demotions.

**What it costs.** About 30 bytes for each such slot in a subject's row of leases, and a read of that row when an entry with a value that was ever hidden is removed. A removal just after a promotion, with no edit to the space between, has a needless conflict, since its cursor cannot say which came first.
Release 0.4 gave no leases, so a removal still goes by its token alone if she has not downloaded under 0.5 with the value hidden. So does one that follows its record to another space.

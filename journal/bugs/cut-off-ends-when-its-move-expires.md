# A cut-off by a child's new parent ended when that parent's move expired

**Who found it.** A model that reviewed [the fix for expired moves](expired-move-of-a-new-parent-cuts-off-a-child.md). Release 0.4 never cut her off from such a child.

**How it showed.** A job left Ana's space with a cut-off. Another followed without one, and the office gave its part to the first. Ana was cut off from the part, but only until the first move was older than the retention.

**The cause.** The expiry cuts a pointer just as a cut-off does, and then deletes the only row by which the two could be told apart.

**The fix.** If the expiry finds a pointer cut already, it writes the row that a space keeps of its last cut-off when a record comes back. Such a pointer does not count as expired.

**The test** is the case "cut and expired" of `TestAnExpiredMoveOfItsNewParentCutsNobodyOffFromAChild`.

**What it costs.** One small row for each record that left with a cut-off, for as long as its pointer stays. A cut-off that expired under an earlier release has none, and counts as that release counted it.

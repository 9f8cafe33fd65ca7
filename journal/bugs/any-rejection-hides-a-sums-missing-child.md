# Any rejected edit hid that a sum had started without a child

**Who found it.** The known issues listed it from a reading. A model's script then showed that the usual case has had a conflict for a while, and that this was left.

**How it showed.** A total of 30 came from two parts. Offline, Ana made an edit to another job that a rule refused, and added 1. Bo gave one part away. The total was 11, with no conflict.

**The cause.** An increment is doubted if its formula gives another figure than its base, unless something explains that. Any rejection in the space counted.

**The fix.** A rejected edit explains it only if it wrote that record, or a table that is below it or that the formula reads. One that the space cannot read still counts.

**Second fix.** An update of the record or of a child still counted whatever it wrote, such as a title. It now counts only if it writes the sum, a field that the formula reads, a link, a place or an array.

**The test** is `TestOnlyARejectedEditThatBearsOnAFormulaExplainsItsFigure` in `model/resolve`.

**The cost.** Such an increment reads its author's last rejected edits.

**What is left.** It only narrows the bug. A rejected edit that does bear on the sum still hides it, as `lab/open/admitted/sum-from-a-formula-leaves-out-a-child-after-a-rejection.mjs` shows, and so do a part, an amendment and a restore. To end it, the formula would have to be evaluated with the children that have left, and a space keeps no index of those.

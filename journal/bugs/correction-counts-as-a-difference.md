# A correction of a figure that no rule refuses counts as a difference

**How it showed.** It is what remains of [a correction that made a sum negative](corrected-sum-goes-negative.md). A sum is 10. Offline, a technician mistypes 500, in an edit that is rejected for another of its ops, and corrects it to 12.
No rule refuses 500. The sum reads -478 with no conflict. Her device does list the rejected edit, and to retry its addition makes 12.
It is the same if the only rule against 500 reads the sum in `before`, and the record has a write to the sum that the correction's author had not seen. After a restore, a correction that is sent again has seen none.

**Cause.** Every client adds to a sum by writing a figure. An app that books 490 in and then 488 out makes the very same calls, `update(id, { used: 500 })` and `update(id, { used: 12 })`.

**Fix.** None yet, and none is possible with the present calls. That second app is promised -478 with no conflict (D43 and P12), and the check of clashes demands it of plain updates, forms, the Go client and HTTP alike.
One sequence of calls cannot have both answers, whatever a device records about it. Only `+=` in a draft could be recognised, which would not make any other write a figure.
To dispute every write that goes against a rejected addition was built. It [gave ordinary edits conflicts, and lost one](addition-is-taken-for-an-undo.md), so it has been undone.
A fix needs a new call by which an app says "set to 12", and apps that use it.

**Test.** `lab/bugs/correction-counts-as-a-difference.test.js` is expected to fail.

**Cost.** None.

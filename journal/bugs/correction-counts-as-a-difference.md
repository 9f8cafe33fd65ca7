# A correction of a figure that no rule refuses counts as a difference

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** It is what remains of [a correction that made a sum negative](corrected-sum-goes-negative.md). A sum is 10. Offline, a technician mistypes 500, in an edit that is rejected for another of its ops, and corrects it to 12.
No rule refuses 500. The sum reads -478 with no conflict. Her device does list the rejected edit, and to retry its addition makes 12.
It is the same if the only rule against 500 reads the sum in `before`, and the record has a write to the sum that the correction's author had not seen. After a restore, a correction that is sent again has seen none.
It is also the same if a figure was refused only together with a colleague's addition, or if two sums are mistyped and corrected together under a rule that bounds only their total.

**Cause.** Every client adds to a sum by writing a figure. An app that books 490 in and then 488 out makes the very same calls, `update(id, { used: 500 })` and `update(id, { used: 12 })`.

**Fix.** None yet, and none is possible with the present calls. That second app is promised -478 with no conflict (D43 and P12), and the check of clashes demands it of plain updates, forms, the Go client and HTTP alike.
One sequence of calls cannot have both answers, whatever a device records about it. Only `+=` in a draft could be recognised, which would not make any other write a figure.
To dispute every write that goes against a rejected addition was built. It [gave ordinary edits conflicts, and lost one](addition-is-taken-for-an-undo.md), so it has been undone.
A fix needs a new call by which an app says "set to 12", and apps that use it.

**Test.** `lab/bugs/correction-counts-as-a-difference.test.js` is expected to fail.

**Cost.** None.

**Review.** The argument holds, but rests on one sentence of P12: "A merge that loses nothing is not reported." D43 alone would allow -478 with a conflict, and the addition that the first fix lost came from leaving a write out, not from disputing it.
So the choice is between this bug and a needless conflict for every real addition that goes against a rejected one. The story was played again. The retry is itself rejected while its other op still fails, and to write 12 again and then have the retry applied makes 502.
The SDK's guide now says so, and the guide to migrations, which said nothing of this, has the story.

# A retry is hidden for a moment if its record has left and come back

**How it showed.** In the review of [another fix](resent-edit-is-hidden-after-a-move.md), with a real node. An edit was rejected, and its job moved away and back. The retry showed at first, and then went from the screen until it had been applied. Nothing stored was wrong.

**Cause.** The space logs such an edit, and then forwards it to itself. That fix showed an edit that is made again only in other spaces than its own, so the device took the first step for the last.

**Fix.** It also shows the edit on a record that has arrived in its own space since the edit was first made.

**Test.** "a retry stays on show while it is forwarded to a job that has left and come back" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** The test fails without the fix. With a real node, we watched the retry after two round trips and after none, over a colleague's write to the same field and to another, under a later edit, while the job left again, and beside a namesake. It stayed on show and never showed on the namesake. A retry that was rejected again went from the screen. The two devices agreed at the end of each case.

# A restore hides a race of typed figures

**Who found it.** An independent test of the fix to typed figures, by a model.

**How it showed.** Ana and Bo each typed 300 over 500, and a restore lost Ana's edit. If Bo's tablet reached the new cluster first, the sum ended at 100 with no conflict. Two counts of 12 ended at -476 untold, as they do in release 0.4.

**The cause.** Bo's figure met no rival. Ana's was in doubt on arrival, but `takeTurn` drops a returning op's doubts in favour of the replay's conflicts. The replay gave the conflict to Bo, and `conflictsInTurn` drops another op's doubts over a sum, since edits that have yet to return may explain its base.
Also, `racesFigure` looked only at the last figure to arrive. After a restore that may be an early one, which says nothing of who had seen the others.

**The fix.** A doubt says whether it is over a race, which does not depend on what has yet to return. An exact replay opens those, unless a recount has just lost to that figure, and still closes the doubts that came only from the order. `racesFigure` goes on past late figures.

**The tests** are in `model/resolve/figures_in_turn_test.go`. Before the fix, 12 of their 18 orders of return failed.

**The cost.** After a restore, a device's first typed figure looks at each late figure of that sum, back to one of its own. That was not timed.

# A restore drops the conflict over two typed figures

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Cy typed 500, Bo saw that and typed 300, and Cy, unaware, typed 300 too. That is 100, with a conflict. After a restore in which Bo returned first there was none. Release 0.4 had no such conflict.

**Cause.** The last figure to have arrived was Cy's own, so his second raced nobody. It met no later claim, and was not replayed.

**Fix.** A write that follows one which returned out of turn is [replayed in turn](../replays-after-disorder.md), and the replay finds the race.

**Test.** `TestAFigureStillRacesAColleaguesIfItsAuthorsEarlierOneReturnsLate` in `model/resolve`.

**Cost.** One more replay for each writer, after each write that returns out of turn.

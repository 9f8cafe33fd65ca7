# The conflict over a backlog's figures offers only the first

**Who found it.** A model that reviewed [the conflict between typed figures](../typed-figures.md). Release 0.4 had no such conflict.

**How it showed.** Ana typed 300 over a stock of 500. Offline, Bo typed 300 too, and corrected that to 280. His conflict offered 300, and to keep it only opened another, since the sum had changed.

**The cause.** So that a backlog had one conflict, a figure that followed its author's own was never doubted.

**The fix.** A field's book notes whether its last figure had raced. If so, and its author types another before she has read that one in the log, the new figure has the conflict, and closes the old. A conflict that also offers another field stays open. A replay after a restore drops the earlier conflicts in the same way.

| Option | Outcome, by reasoning |
|---|---|
| A conflict for each figure | Fifty withdrawals would be fifty conflicts, of which only the last can be kept |
| Rewrite the sides of the first conflict | A digest covers no value, so somebody who was shown 300 would keep 280 |
| Search back past her own figures for the colleague's | A checkpoint keeps only each writer's last, so it would forget a recount of hers in between |
| **Mark the figure that raced** | It costs one look-up, and no new format |

**The tests** are "a backlog has that conflict once, and it offers the last figure" and "so are two that raise it, once for a backlog" in `spec/vectors/lenses/sums.yaml`. Those, and one vector of `merging.yaml`, had demanded no conflict for the later figure.
Three judges stated the old rule. `judgeRace` in `model/resolve`, `lab/judge` and `lab/promises/check.mjs` now require the later conflict where it is sure. The last also fails if the earlier one is still open.

**The cost.** Each further figure of such a backlog reads its record's conflicts, and so takes the full steps. That was not timed. If somebody keeps the winner of the earlier conflict while the rest of the backlog arrives, that is rejected as `conflict_closed`. To keep its lost side then does nothing, and the new conflict stays open.
An increment that follows the last figure still leaves the conflict as it is.

**Review.** A model read the changed judges. Each still demands the first conflict. That of the promise check accepts a later figure's in its place, which is the new rule. That of the resolver's laws had an excuse for a first create, which hid [a bug](a-first-creates-figure-has-no-rivals.md), and is gone.
By reading alone: if one op races in two sums and later ops correct one each, its conflict stays open with both first figures.

# Two people who each typed 300 over a sum of 500 got 100, with no conflict

**Who found it.** It had been [fixed](two-recounts-above-zero-add-up.md), and [that fix taken back](racing-withdrawals-are-a-conflict.md), before apps could call `increment` and `recount`. An independent test of the admitted limits, by a model, listed it again.

**How it showed.** Ana and Bo each counted 300 and saved a form that had shown 500. The sum read 100, and nobody was told. So it did if Ana had called `recount`.

**The cause.** A typed figure counts as a difference, and was doubted only if it took the sum below zero.

**The fix.** It still counts as a difference, but is a conflict if its author had not seen the sum's last figure. [The decision](../typed-figures.md) has the rule and its alternatives.

**The tests** are "Two people type figures over one sum" in [sums.yaml](../../spec/vectors/lenses/sums.yaml). The resolver's laws and the fleet's judge now require the conflict.

**The cost.** An app that adds to a sum by typing totals gets a conflict for each backlog that races another. It avoids that by calling `increment`.

# A released edit can still start a sum from an outdated value

**Open.** An independent test of [the fix for a typed value](late-start-undoes-a-value-that-was-typed-over-a-newer-one.md), by a model, found this. [The earlier fix to a late writer's start](late-first-writer-loses-her-formulas-start.md) caused it. Release 0.4 has it only for a set.

**How it shows.** A total starts from a quote of 100. Ana's addition of 7 is held, the quote becomes 500, and the total is set to 50. Her edit's release makes that -343, with no conflict, in two cases. In one a program has set it, with a base. In the other a person has typed it, and the quote has since gone back to 100. Release 0.4 gives 57, and with no hold it is 50. See `lab/open/core/released-edit-starts-a-sum-from-an-outdated-quote.mjs`.

**The cause,** by reading. `isStartOutdated` passes over increments, and a program's figure with a base counts as one. It also compares Ana's start with what the formula gives now, and not with what it gave to the typist.

**Why it is open.** It was found in the last minutes of a round. Undoing the later fix would bring back the plainer case as well.

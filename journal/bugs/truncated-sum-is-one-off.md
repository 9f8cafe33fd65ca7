# After a race, an addition read one off, behind a lens that truncates fractions

**How it showed.** A version kept a count in twelfths, and its lens went back with `int(n * 12.0)`. After two races, an app that had seen everything wrote -757 and read -758. One of about 10,000 random histories of a sum showed it.

**Cause.** The write was joined to an earlier addition, and the two were added in twelfths. Floating point left the total a hair from a whole number, and the lens truncated it.

**Fix.** If an addition in finer units would give an int another total than its own units do, the fold keeps the int's total and [carries the fraction along](loose-items-lost-below-zero.md). And an addition to an int whose author had missed nothing is no longer joined to one
that an addition in fractions has followed. We first tried never to join additions behind such a lens, but that added a cell for each edit of a backlog, and still truncated those that raced.

What an app writes in twelfths is still truncated, as its lens says. A lens should round, with `int(math.round(n * 12.0))`.

**Test.** `TestAnAdditionReadsAsWrittenBehindALensThatTruncatesFractions` and `TestEveryAdditionCountsInFullBehindALensThatTruncatesFractions` in `model/lens/sums_test.go`.

**Cost.** One more cell for each such addition that follows a racing one in fractions, until somebody who has missed nothing writes in fractions. Nodes and devices must upgrade together.

**Review.** With the condition on fractions taken out of TypeScript, no test failed. There is now a story for it, "an addition that has missed nothing is not moved past one in fractions", on which Go, TypeScript and the reference agree.

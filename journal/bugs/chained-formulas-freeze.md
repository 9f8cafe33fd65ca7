# Four chained formulas froze a device, and made records unreadable over HTTP

**How it showed.** With a site's mean, each reading's gap, the mean gap and an outlier flag, to list 200 readings took ten seconds. A site with 1,000 readings got 413.

**Cause.** No value was remembered while another formula read it, so each step of the chain multiplied the work by the number of readings.

**Fix.** One read of a record works out each input from other records once. A list of such records still takes time in the square of the group's size, as it does with two formulas.

**Test.** `TestAChainOfFormulasReadsEachRecordAFewTimes` in `model/lens/formula_test.go`, and "a chain of formulas lists a group a few times" in `js/client/test/lens.test.ts`.

**Cost.** None.

**Review.** With nothing remembered, the Go test fails. A chain of eleven formulas over 100 readings gave the right figures, and listed the readings 15 times.

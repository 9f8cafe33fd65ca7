# Each edit of many writes to a long chain blocked a colleague for seconds

**How it showed.** A crewmate built a chain of 3,300 merged writes, within the record's quota, and then set the postcode 4,096 times in one edit. A colleague's device took 2.3 s to apply that, against 0.4 s with no chain. Go took 0.3 s, on the server and in its client.

**Cause.** Each write looked at every cell: for its rivals, for its losers, for its chained conflict, and in TypeScript also to prune and to see whether a conflict concerned the device.

**Fix.** Such writes change only the end of a chain. The rest is surveyed once, and a write looks at the survey and at the last cells. TypeScript now prunes only the end, as Go did. The device takes about as long as with no chain, and Go takes 20 ms.

**Test.** "an edit of many writes to ... does not look at every cell for each" in `js/client/test/chains.test.ts`, and `TestASurveyChangesNoResultAndServesManyWrites` in `model/lens/survey_test.go`.

**Cost.** A long record holds its survey in memory. Ops that each follow other pending edits share no answers, and cost what they did.

**Review.** With the survey turned off, the Go test fails. We did not repeat the timings.

# A restore deletes a kept job on which a colleague has worked

**Found by** the random stories of an independent test of the operator's tools, by a model.

**How it showed.** Bo deleted a job, Ana wrote to it unaware, her work was kept, and Cy then wrote the same field. If Cy returned before Bo, the job ended deleted and the keep was held for good. They were told. That hit 5 of 400 stories.

**Cause.** The returning delete met only Cy's write, so the conflict that had been kept never arose. Only a later op of Ana's could [stand in](restore-deletes-a-job-that-was-kept-and-then-worked-on.md), since that proved that her kept op was back.

**Fix.** Anybody's work that had seen the keep stands in, once the record's history has the kept op. None of 3,600 stories then ended with other values.

**Test.** `TestAJobThatWasKeptAndThenWorkedOnByAColleagueIsKeptAgain` in `model/resolve`, and all six orders in `lab/bugs/order-of-return.test.js`.

**Cost.** A returning keep whose conflict has not arisen reads the record's history.

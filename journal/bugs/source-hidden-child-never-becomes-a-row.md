# A child that was hidden or elsewhere when it was made never became a row

**Found by** an independent test that played a utility's working days, by a model.

**How it showed.** A reading was taken on a job that was deleted and later restored, or was moved in. The database never got it.

**The cause.** Only a lead with the flag `IsCreated` could insert, and that had been used up.

**The fix.** Any record that has no row gets one, unless it is listed as `no_row`. [Comparing when in doubt](../source-compares-when-in-doubt.md) has the design.

**The test** is `TestAChildThatComesIntoSightBecomesARow`.

**The cost.** Nothing.

# A restore loses an increment that returns before two recounts

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo recounted a sum twice, and Ana added 1,000. She returned first, and her increment was gone, with no conflict. Clearing the sum acted as a recount did.

**Cause.** A late write knows that it must be replayed in turn by the claims of later ops. The first recount gave way, took the replay's value, and so ended the claim of Ana's increment. The second recount found no later claim.

**Fix.** A late write puts back the later shares that it ends, as it did with claims on values. To read the history of every returning write would have cost far more.

**Test.** `TestWritesThatEmptyAFieldReturnAsTheyWereInAnyOrder` in `model/resolve`. It plays every history of three such writes in every order. The law of the order of return had only added to its sum.

**Cost.** None.

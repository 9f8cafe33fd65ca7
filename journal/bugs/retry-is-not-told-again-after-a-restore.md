# The check of ordinary use calls a value lost whose conflict was shown only before a restore

**Found by** `make ordinary SEED=80012 SAVES=20000`, in season 1.

**How it showed.** Di retried a rejected city, which replaced her own later one, and she listed that conflict. A restore lost the retry, which returned, was held and was applied again. She did not list the conflict a second time.

**Cause.** She had dismissed it, and a dismissal outlasts a restore on purpose. The check now records dismissals, and in crew 15 of that season she dismisses this conflict at step 43, just before the restore.
In a reduced story on a real node, the server opens the conflict again, and her device lists it unless she has dismissed it. So the story ends as it would have with no restore. The judge forgets that she was told once it has seen her value back on show.

**Fix.** The product needs none. We first suspected the server, and weighed having devices forget their dismissals at a restore, which would list every old conflict again.

The judge now keeps dismissals across a restore, and excuses such a loss only if nobody has worked on the value since. Seven more runs of the season had no such finding. In the one that we read to its end, the retry was not applied again, since its permit did not return. We do not know why the first run differed.

**Test.** `lab/bugs/held-after-a-restore.test.js` has the story with and without the dismissal. It passed from the start. `lab/checks/ordinary/returns.test.ts` tests the judge.

**Cost.** None.

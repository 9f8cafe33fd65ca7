# The check of ordinary use calls a value lost whose conflict was shown only before a restore

**Found by** `make ordinary SEED=80012 SAVES=20000`, in season 1.

**How it showed.** Di retried a rejected city, which replaced her own later one, and she listed that conflict. A restore lost the retry, which returned, was held and was applied again. She did not list the conflict a second time.

**Cause.** It is not proved. In a story of the resolver alone, the server opens the conflict again. We infer that she had dismissed it, so that her device hid it, and that the judge forgets at a restore that she was told. The run does not record dismissals.

**Fix.** **It is still open.**

**Test.** None.

**Cost.** None.

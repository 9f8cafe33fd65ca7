# A colleague's value was overwritten with no conflict, after a rejected edit had hidden it

**How it showed.** In the second audit, with seed 3 and `--erase`. Ana's edit to a field was pending when Bo's write to it arrived, so her tablet went on showing her own value.
She changed the field again. Her first edit was rejected, and her second replaced Bo's value with no conflict, although she had never seen it (P12).

**Cause.** An edit says how far its device had read the log, and the server takes its author to have seen all of that. The first edit would have had the conflict, had it been applied.

**Fix.** None yet.

**Test.** `TestAnEditDoesNotClaimToHaveSeenWhatAPendingOneHid` in `client/known_test.go`.

**Cost.** None.

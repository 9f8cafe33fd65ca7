# The Go client's Sync could return before an amendment showed

**Found by** the check of clashes, in one run on five nodes. It is a regression since release 0.2.

**How it showed.** After its last `Sync`, one Go device showed the unit `yd`, from an earlier amendment, while the server showed `ft`.

**Cause.** The fix for long chains of versions made entries beyond the 32nd wait for the next event, or for 100 ms. If a space had no news, no event came before `Sync` returned, and a program that then closed dropped those entries until its next connection.

**Fix.** `Sync` takes in the entries that wait. The SDK handles its frames in order, so by reading it has no such gap. Wrong guesses: a node with an old catalog, and a frame that overtook the entries.

**Test.** `TestSyncBringsAnAmendmentToALongCatalog` in `client` fails without the fix.

**Cost.** None.

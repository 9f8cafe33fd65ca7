# After a restore, a retry is hidden if its record had moved into its space and has left again

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** As the cost of [another fix](doomed-retry-hides-a-colleagues-value.md). A job moves west, where Ana's edit to it is rejected, and then south. After a restore that loses neither move, she retries the edit. The job does not show it until it has been applied. Nothing stored is wrong.

**Cause.** The device cannot tell whether the restore has kept the job's arrival in the west. If it has not, the west rejects the edit.

**Fix.** None yet. The SDK did show such an edit, and a colleague's value was then replaced in silence, which is worse.

**Test.** "such a retry shows before it has been applied, if the restore has lost nothing" in `js/client/test/moves.test.ts` is expected to fail.

**Cost.** None.

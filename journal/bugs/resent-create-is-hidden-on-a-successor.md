# After a restore, a device hides a pending create that will merge, if its id has been used before

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [another fix](edit-on-a-resent-create-reaches-a-namesake.md), which lists it as a cost. A job leaves, and Ana creates another with its id. A restore follows, and a colleague creates that id too. Ana's device shows the colleague's job without her values until the server has merged the two. Nothing is lost, and her create is listed as pending.

**Cause.** The server rejects such a create if the other record has taken in a create from before the restore, and otherwise merges it. Either way the record says only that it is a successor.

**Fix.** None yet. Both answers have been built. The clients used to show the create, and laid one job over another for up to nine seconds in the run of restores. With that rule put back, this test passes and three others fail.
To be right in both cases, the record's mark would have to say which kind of successor it is. That change of format has not been made.

**Test.** "it shows on such a job if a colleague has made that since the restore" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.

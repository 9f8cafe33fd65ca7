# After a restore, a form overwrote another tab's write with no conflict

**How it showed.** In the review of [an earlier fix](form-trusts-the-clock.md). Ana dismissed a rejected edit to a field, and the cluster was then restored. She opened a form, and wrote that field in another tab. The form's save claimed to have seen that write.

**Cause.** The dismissed edit kept its cursor, and the restored log used those positions again. So the edit seemed to have been made on top of the other tab's write.

**Fix.** A restore sets that cursor to 0, as it does for pending and rejected edits.

**Test.** "a form misses another tab's write, although a rejection from before a restore had a later cursor" in `js/client/test/restores.test.ts`.

**Cost.** The news of a restore rewrites up to 1,000 more rows.

**Review.** The rejected edit was also kept, dismissed after the news or after the download, rejected only after the restore, and made between two restores. The form's save never claimed the other tab's write.

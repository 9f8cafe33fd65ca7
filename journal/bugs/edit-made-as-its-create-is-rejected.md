# An edit that is made while a rejection is being saved does not say that it rests on that create

**How it showed.** In the review of [an earlier fix](edit-rests-on-a-create-it-never-saw.md), with a scripted server. Ana changed her new record while her device was saving the rejection of its create as `id_taken`.
After a restore, the edit was sent without [the entry that names that record](restore-forgets-a-rejected-create.md). A server that has forgotten the rejection needs it to keep the edit off the record that had the id. That last step was not run.

**Cause.** The SDK gives the entry only to the edits that are already in the queue.

**Fix.** None yet, and none has been tried. An edit could look for such a rejection when it is queued, as it [looks for departures](edit-made-as-its-record-leaves.md).

**Test.** "an edit that is made while a rejection is being saved says that it rests on that create" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.

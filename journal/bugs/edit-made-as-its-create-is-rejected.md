# An edit that is made while a rejection is being saved does not say that it rests on that create

**How it showed.** In the review of [an earlier fix](edit-rests-on-a-create-it-never-saw.md), with a scripted server. Ana changed her new record while her device was saving the rejection of its create as `id_taken`.
After a restore, the edit was sent without [the entry that names that record](restore-forgets-a-rejected-create.md). A server that has forgotten the rejection needs it to keep the edit off the record that had the id. That last step was not run.

**Cause.** The SDK gives the entry only to the edits that are already in the queue.

**Fix.** An op now [names its record](positions-cannot-tell-namesakes-apart.md) when it is made, so it needs no entry that is added later. The rejected create's identity is not that of the record which has the id, and a restored server rejects the edit and keeps it. We ran that last step on a real node.
If the feed has brought the other record first, the view has merged the pending create into it. In a table with a partition, both clients then name the create and not that record.

**Test.** "an edit that is made while a rejection is being saved names that create" in `js/client/test/restores.test.ts`, and `TestAnEditOnTopOfACreateThatMayBeRejectedNamesThat` in `client/restore_test.go`.

**Cost.** None.

**Review.** Its tests fail with the fix undone. An edit keeps the name of a rejected create through a retry, which [hid it on a record that its author had made anew](retry-is-hidden-on-a-record-made-anew.md). That is fixed.

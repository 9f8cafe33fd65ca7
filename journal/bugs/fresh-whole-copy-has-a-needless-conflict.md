# A fresh copy that was saved by id had a conflict for removing a colleague's entry

**Found by** a review of the fixes to forms.

**How it showed.** `update(id, { ...jobs.get(id), parts: [] })` was a conflict with whoever had made the parts.

**Cause.** [A whole copy](whole-form-by-id-deletes-a-colleagues-photo.md) had no age at all.

**Fix.** In part. A copy is no older than its record, so it may remove an entry that nobody has touched since then. If the entry was added or changed later, the conflict stays, and must: a draft from before that, spread over the present record, makes the very same call. [To date the copy by its other arrays](stale-list-spread-over-the-present-record-removes-a-colleagues-entry.md) lost such an entry in silence. A draft function, or a patch of the list alone, has no conflict.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** None.

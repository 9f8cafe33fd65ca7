# A fresh copy that was saved by id had a conflict for removing a colleague's entry

**Found by** a review of the fixes to forms.

**How it showed.** `update(id, { ...jobs.get(id), parts: [] })` was a conflict with whoever had made the parts.

**Cause.** [A whole copy](whole-form-by-id-deletes-a-colleagues-photo.md) had no age at all.

**Fix.** It is [dated](../dating-a-form.md) by an array that it shares with a record that the SDK gave out, or in Go by the map's identity. Otherwise it is as old as its record. Its values do not date it, since the user may have typed the same as a colleague. So a deep copy that removes an entry which was added or changed later still has the conflict: a stale form makes the very same call.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** None.

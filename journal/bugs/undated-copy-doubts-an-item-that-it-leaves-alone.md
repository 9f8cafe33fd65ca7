# A copy with no date had a conflict over an item that it left alone

**Found by** the check of ordinary use, whose needless conflicts rose from 29 to 45.

**How it showed.** A remark on one part conflicted with a tick on another.

**Cause.** [My own change](../dating-a-form.md) took a lens's memory of earlier values for a hidden value, which any write then destroyed.

**Fix.** Memories are left out, in both clients.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js) and [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** None.

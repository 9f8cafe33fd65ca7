# A stale list that was spread over the present record removed a colleague's entry in silence

**Found by** an independent test of the fixes to forms.

**How it showed.** Bo added a step while Ana's draft was open. She saved `update(id, { ...jobs.get(id), ...draft })`, and the step went with no conflict.

**Cause.** [My own fix](fresh-whole-copy-has-a-needless-conflict.md) dated a whole copy by any array that it shared with a record.

**Fix.** A whole copy has no date but its record's, in both clients. A form's `shown` counts as spread from a record only if all its arrays are that record's.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js) and [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** A fresh whole copy that removes a colleague's later entry has a conflict again.

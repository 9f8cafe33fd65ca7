# A save that changed nothing got another edit's rejection

**Found by** an independent test of the fixes to forms.

**How it showed.** Ana set a title to what it was, while a refused edit of the depth was pending. Her verdict was that refusal.

**Cause.** [My own fix](repeat-of-a-rejected-write-is-called-applied.md) waited for every edit to the record, and took a draft to ask for every field.

**Fix.** Only edits to the fields that the call gave or assigned count, in both clients.

**Test.** [repeated-save.test.ts](../../js/client/test/repeated-save.test.ts) and [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** None.

# A writer that went on from its own copy of an entry changed one that its version filters out

**Who found it.** An independent test of the fix to [a colleague's copy](form-goes-on-in-a-colleagues-copy-of-an-entry.md), by a model. Release 0.4 changed the template instead.

**How it showed.** A job had a finished copy of a template's step, which a filter hid. An HTTP writer copied the step again, and changed it with the list that it had sent as `base`. That changed the finished step. Its removal left its own step in place.

**Cause.** `nameCopies` took the first live copy in the list. `copyIfTaken`, which makes the copy, also passes over those that the version hides.

**Fix.** Both now do.

**Test.** `TestAFormThatGoesOnFromItsCopyOfAnEntryLeavesAFilteredCopyAlone` in [put_back_test.go](../../client/put_back_test.go).

**Cost.** None.

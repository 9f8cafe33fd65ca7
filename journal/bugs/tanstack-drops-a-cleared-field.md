# A field that a TanStack draft deleted stayed as it was

**Found by** an independent test of forms.

**How it showed.** `delete draft.hazard` was called persisted, and wrote nothing. To insert a copy of a row failed on TanStack's own members.

**Cause.** `undefined` was passed on as a form's value, which means to leave the field alone.

**Fix.** It becomes the field's default or null. An insert leaves out members that start with a dollar.

**Test.** [integrations.test.ts](../../js/client/test/integrations.test.ts).

**Cost.** None.

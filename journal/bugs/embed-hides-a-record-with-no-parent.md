# Nothing told of a record that an `embed` cannot show

**Found by** an independent test of what the documents admit.

**How it showed.** An offline app recorded a visit with no job, and version 2 then embedded visits in their jobs. Nothing in version 2 had the visit, or listed it.

**Cause.** Only the check at publication looked for such records.

**Fix.** `untranslated` lists them, under the field `parent`. The new version still has no place to show one, and older versions still do.

**Test.** [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** None.

# JSON of the greatest depth crashed a Go form

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** `Record.Draft` returned a nil map, and the form panicked when it set a field.

**Cause.** It copied the record by encoding it, which is one level deeper than its deepest field, and ignored the error. The digest of such a form was empty for
the same reason, so all of them were equal.

**Fix.** `Draft` copies without encoding, and the digest falls back on the form's text.

**Test.** `TestAFormSavesBesideJSONOfTheGreatestDepth` in `client/save_test.go`.

**Cost.** None.

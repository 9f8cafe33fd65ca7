# To save an unchanged value with `create` overwrites what the version cannot show

**How it showed.** An old app wrote the status "Ask Sam", which a new app reads as `other`. The new app saved the whole record with a new title, by `create` with the record's id. The old app then read "other", with no conflict. The guide says that such a `create` is an update, and that an update does not write an unchanged value.

**Cause.** The SDK's `create` wrote every field that it was given, and did not compare them with the record.

**Fix.** If the device has the record, a value that it shows already is sent as a fill, which only a record that does not exist receives. The exceptions are those of `update`: a field with a pending write, and a required field that has never been set. Over HTTP and in the Go client, an update too writes all that it names; a create there leaves out a field whose `base` is its value.

**Test.** "a create of a live record does not write the values that it leaves as they are" in `js/client/test/arrays.test.ts`.

**Cost.** None.

**Review.** A second reader saved whole records with untranslated fields, and against a colleague's changes to a sum and to a plain field. The last showed that [a fill lost its base](fill-loses-its-base.md), which is fixed.

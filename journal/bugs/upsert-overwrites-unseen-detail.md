# To save an unchanged value with `create` overwrites what the version cannot show

**How it showed.** An old app wrote the status "Ask Sam", which a new app reads as `other`. The new app saved the whole record with a new title, by `create` with the record's id. The old app then read "other", with no conflict. The guide says that such a `create` is an update, and that an update does not write an unchanged value.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/upsert-overwrites-unseen-detail.test.js`, which is expected to fail.

**Cost.** None.

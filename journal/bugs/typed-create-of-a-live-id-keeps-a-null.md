# Kotlin's and Swift's `create` of a live id left out a null or an empty list, untold

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** An app created a record whose id was live, with no note and no tags. The record kept both.

**Cause.** [The check of defaults](kotlin-create-drops-a-value-that-equals-its-default.md) passed over nulls and lists.

**Fix.** There is one rule: such a create is refused if the record differs from anything that it would leave out. A field that starts from a formula, and a position, are exempt, since the same create would otherwise be refused the second time.
To write the nulls would silently clear colleagues' work in an app that creates a record in case it is missing.

**Test.** [create_test.go](../../client/native/create_test.go).

**Cost.** An app that used `create` to change some fields of a live record now gets `invalid`, and must use `set`. If the device has not heard of the record, the create still leaves those values alone, as it leaves any that its user has not seen.

**Review.** A model compared this with the documents of 0.4. Its SDK guide says that creating a live id updates it, and a Kotlin or Swift app that relies on that now fails whenever the record has any other value. Nothing is lost, and the changelog names `set` and `update` as the step. What is left has [a page of its own](typed-create-of-an-unheard-id-keeps-a-null.md).

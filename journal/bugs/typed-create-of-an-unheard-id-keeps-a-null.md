# Kotlin's and Swift's `create` leave out a null if the device has not heard of the record

**Who found it.** A model that reviewed [the fix for a live id](typed-create-of-a-live-id-keeps-a-null.md).

**How it shows.** The office makes a record with a note. An app that has not heard of that creates the same id with `note = null`. The note stays, and nobody is told: `lab/open/native/kotlin-create-of-an-unheard-id-keeps-what-it-gives-as-null.mjs`.

**Cause.** `Jobs(id = "daily")` and `Jobs(id = "daily", note = null)` are the same value, and their authors may want opposite results.

**What is mended.** The guides say to `set` the field in the same edit. For an unheard record that wrote nothing either, since the new record already showed the value. The port now puts such a value into the create, where it races with the office's as any write does. `TestATypedCreateWritesADefaultThatItsEditSets` in [create_test.go](../../client/native/create_test.go) shows that.

**Why the rest is open.** To write every null would have each app that creates a day's record in case it is missing clear its colleagues' work, with a conflict for each field. To list the left-out values as a rejected edit after the verdict would tell the user, but an app that retries what is listed would do the same harm. Neither was built. A generated `create` with named arguments could know what it was given, and is a new call.

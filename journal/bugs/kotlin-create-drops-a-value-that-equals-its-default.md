# Kotlin's and Swift's `create` leave out a value that equals its default

**Who found it.** An independent test of the native clients of release 0.4, by a model.

**How it showed.** An app passes `create` a value that equals the field's default, and the value is not written. That matters if the field has a formula, or if a live record has the id.

**Cause.** A data class cannot tell a default from an argument that equals it, so `create` takes both for a field that is not given.

**Fix.** A field with both a default and a formula is nullable in the generated type, and null says that it is not given. For a live id, `create` is refused if the record differs from a default that it would leave out.
The host sends the whole record beside its fields, and the port makes that check for both languages.

**Options.** To send every field would silently reset sums and other values in apps that create a record if it is missing. To list the doubtful values as a rejected edit would add one at each launch of such an app.
A factory that notes its arguments loses them in `copy`.

**Test.** [create_test.go](../../client/native/create_test.go), [defaults_test.go](../../model/schema/codegen/defaults_test.go), and Kotlin's story of types. Swift's one changed line was not compiled.

**Cost.** An app that creates a record in case it is missing must now look first. A typed create looks its id up. If the device has not heard of the live record, the default is still left out, untold.

**Review.** An independent test, by a model, saw the new tests fail without the fix, and ran a Kotlin app. To create the same record again was never refused, with defaults of seven types. [A create with a `set` was](typed-create-is-refused-although-its-edit-sets-the-field.md).
A null or an empty list was still left out of a live record, untold, [until a later fix](typed-create-of-a-live-id-keeps-a-null.md).
The refusal breaks a program that follows the documents of 0.4, by which to create a live id updates it. It does so with no warning from the compiler, and only once somebody has changed the record. It was kept, since a silent loss becomes an error, but the gain is partial. A create that knows which arguments it was given would need no refusal.

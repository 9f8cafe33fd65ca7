# A record that a Go app creates from a generated struct gets zeros in place of its defaults and formulas

**Who found it.** An independent test of the native clients of release 0.4, by a model.

**How it showed.** The new record has Go's zeros and nulls in the fields that the app did not set.

**Cause.** The generated types could not tell a field that was left out from one that was set to its zero.

**Fix.** A field that is never null, and starts as anything but Go's zero, is now a pointer, which `Encode` leaves out if it is nil.
One that can be null and has a formula is harder, since its nil must clear it in a save. `gen` tags it, and `Encode` marks its nil. The op then leaves it out of whatever is new, and writes null elsewhere.

**Options.** To have `Create` leave out every nil would change what an explicit nil in a map means, and differ from the SDK. To give the tagged fields `omitempty` would make a save silently fail to clear them.

**Test.** [structs_test.go](../../client/structs_test.go), [defaults_test.go](../../model/schema/codegen/defaults_test.go) and [the example's](../../examples/go/create_test.go).

**Cost.** An app gets the fix when it runs `gen` again, and the compiler then shows most uses of a field that has become a pointer. It does not show a comparison of two such fields, or one that is printed. Each edit looks through its values for marks, with no allocation.

**Review.** An independent test, by a model, saw the new tests fail without the fix. It found that [a nil array was passed over](go-save-passes-over-a-nil-array.md), and that [a mark in a base caused a panic](go-save-panics-on-a-value-that-is-not-json.md). It judged the pointers a fair break: they come only with `gen`, and they end a silent wrong value.

# A Kotlin form blanked the formulas of a new item

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A part that a form added had null for its price, which starts from a formula. The SDK and Kotlin's own `create` gave 500.

**Cause.** A form sends every field, with null for those that the app has not given.

**Fix.** The port leaves out the null fields of an entry that no form of the edit has shown. It goes by the schema, since a null inside a `json` value must
stay. This also serves Swift, with no change there.

**Test.** `TestANewEntryOfAFormGetsItsFormulas` in `client/native/abi_test.go`.

**Cost.** None.

**Review.** An independent test, by a model, checked that no null which an app means is lost to a default. A field with a default cannot be null in the generated Kotlin and Swift types.

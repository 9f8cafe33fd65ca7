# Kotlin's and Swift's `create` leave out a value that equals its default

**Who found it.** An independent test of the native clients of release 0.4, by a model.

**How it showed.** An app passes `create` a value that equals the field's default, and the value is not written. That matters if the field has a formula, or if a live record has the id. See `lab/open/native/kotlin-create-drops-a-value-that-equals-its-default.mjs`. It was not played in Swift.

**The cause** is that `create` takes such a value for one that the app left out. It has not been traced to a function.

**It is open.** The design, which has not been built, has two cases:

- A field with both a default and a formula becomes nullable in the generated class.
- For a live id, `create` is refused if an omitted default differs from the record.

To send every field was judged worse, since it would reset sums and other values in apps that create a record "if missing". The script demands that reset, so it would have to change with this design. Until then, follow `create` with `set`.

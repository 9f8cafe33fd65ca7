# A Go save passes over a nil array or map that has a default

**Who found it.** An independent test of the fix to typed creates, by a model. Release 0.4 does not have it.

**How it showed.** An app filtered the last item out of an array whose default is `[]`, which leaves a nil slice, and saved its struct. Nothing was written, and there was no error. Release 0.4 said that the field cannot be null.

**Cause.** [That fix](go-create-from-a-struct-skips-defaults.md) had `gen` give `omitzero` to every field that starts as anything but Go's zero. A nil pointer surely means that no value is given, but a nil slice or map often means an empty one.

**Fix.** Such a field is tagged as one with a formula is. Its nil takes the default in a new record or item, and is elsewhere refused, as in 0.4.

**Test.** `TestANilArrayOfAStructGetsItsDefaultIfItIsNewAndIsOtherwiseRefused` in `client`, and `TestTypesCanTellAValueFromOneThatIsNotGiven` in `model/schema/codegen`.

**Cost.** None.

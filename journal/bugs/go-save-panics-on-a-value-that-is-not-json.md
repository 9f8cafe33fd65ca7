# A Go save panics on a value that is not JSON

**Who found it.** An independent test of the fix to typed creates, by a model. Release 0.4 does not have it.

**How it showed.** An edit whose `Base` came from `Encode` panicked, if a field with a formula was nil. So did a form's second save from its first record, if it had a NaN. The client's lock stayed held, so `Close` never returned.

**Cause.** `Encode` marks such a nil, and only the marks in `Set` were settled. And since [saves were rewritten](../one-memory-of-saves.md), `findEarlier` decoded each value before the op had been validated.

**Fix.** A mark in a `Base` is null. A value that cannot be encoded is left out of the judging of a form, so the op gets its usual error.

**Test.** `TestAnEncodedStructCanBeABase` and `TestASaveWithAValueThatIsNotJSONIsRefused` in `client`.

**Cost.** A `Base` with marks is copied for each edit, so a form that saves from it twice is known only by its digests, as a restored one is.

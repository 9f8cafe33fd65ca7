# A typed create is refused although its edit sets the doubted field

**Who found it.** An independent test of the fix to typed creates, by a model. Release 0.4 does not have it.

**How it showed.** A Kotlin app created a live id, and in the same edit set a field to its default, which is the way to say so. The edit failed with advice to use `set`.

**Cause.** [The check of defaults](kotlin-create-drops-a-value-that-equals-its-default.md) looked at the create alone.

**Fix.** It passes a field to which another op of the edit gives a value. A form's op does not count, since it writes only what differs.

**Test.** `TestATypedCreateOfALiveRecordDropsNoDefaultUntold` in `client/native`.

**Cost.** None.

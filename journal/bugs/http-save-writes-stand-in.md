# Sending a record back over HTTP wrote 0 over a value that its version could not show

**How it showed.** A new app wrote "2 to 3" hours. An office program of the old version read 0, and sent the record back with a new title, and with what it had read as its base. The hours became "0".

**Cause.** [Only the SDK](whole-save-writes-stand-in.md) left out a zero that stands in for a value.

**Fix.** An update leaves out a required field's zero if a lens touches the field, its base is that zero too, and the update sets something else. [A wider rule](value-that-is-sent-back-is-written.md) has since taken its place.

**Test.** `TestAStandInThatIsSentBackWithItsBaseIsNotWritten` in `model/lens/lower_test.go`.

**Cost.** None.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.

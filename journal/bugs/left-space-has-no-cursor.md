# Edits to a space that a device had left went unchecked to a node on an older disk

**How it showed.** It was [reasoned](../cluster-id.md#what-it-does-not-catch). A lone node can tell that it has lost history only from a
device's cursor, and the device had dropped that.

**Cause.** Leaving a space dropped its cursor, though pending edits still rested on it.

**Fix.** The last pending edit to the space keeps the cursor, and both clients send it ahead of their pushes.

**Test.** "a device says how far it had read a space that it has left, while it has edits to it" in `js/client/test/sync.test.ts`, and
`TestADeviceSaysHowFarItHadReadASpaceThatItHasLeft` in `client/client_test.go`.

**Cost.** A queued edit has one more optional field.

**Review.** If either client does not send the cursor, its test fails.

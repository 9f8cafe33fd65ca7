# A device whose storage is full stops sending at a retry that waits

**How it showed.** In a review of [the fix that makes a retry wait](retried-item-is-taken-for-an-equal-one.md). Ana retries an addition while her change to its item is pending, and then her storage fills up.
The change is sent and applied. The retry and every later edit stay on the device, although a full device promises to send all its edits.

**Cause.** Only a write to the storage ended the wait.

**Fix.** A connection that cannot record a verdict, or has given up its feeds, sends such an edit at once and writes nothing. The edit adds all its items, and is disputed if one had been left out.
The server decides each edit once, so it does no harm if the device later works the edit out in another way.

**Test.** "a retry does not wait for room to record …" in `js/client/test/restores.test.ts`.

**Cost.** On a full device such a retry usually adds its item a second time, and is a conflict.

**Review.** Both cases of the test fail without the fix. We tried a link that breaks after the retry has been sent, and a rejection of the change for which there is no room. The retry went out in both, with its item and disputed, and those are now tests.
By reading, a verdict that fits but for the settled retry is passed over as any other is, and the Go client has no edit that waits.

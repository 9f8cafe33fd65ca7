# A restored tablet applied an edit a second time under another user

**Found by** an independent test of devices.

**How it showed.** Five parts were counted before anybody had signed in, and the tablet was backed up. Ana signed in and synced. The backup was put back, Bo signed in, and the sum became 10.

**Cause.** The server remembers a writer's numbers for each subject apart, so that nobody can use up another's.

**Fix.** A record lists the writers' edits that it holds, whoever sent them. So an edit that an earlier launch made with no user waits for its space's feed, and is dropped if one of its records lists it. Both clients do that.

This is not complete. The edit still goes again if the device does not follow that space or has no room for it, if its record has moved away, or if three connections end before the feed has caught up. To close that, the server would have to remember such writers apart from any subject, which needs a new detail of ops and a gate. That was not built.

**Test.** [access.test.ts](../../js/client/test/access.test.ts), where the case of a space that is not followed is expected to fail, and [readers_test.go](../../client/readers_test.go).

**Cost.** Such edits, and those behind them, wait for one download.

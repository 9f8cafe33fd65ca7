# A Go device's `Sync` never ends on brief connections, once an edit has followed its record

**Found by** an independent test of the core.

**How it showed.** One edit followed its job to a space that the device did not follow. With a round trip of 200 ms and connections of 800 ms, `Sync` had not returned after 67 connections. The edit had arrived.

**Cause.** `Sync` ends by asking whether such records have been erased. The client sent that question only once the server owed it nothing, which was a round trip after the Hello. No connection lasted for that.

**Fix.** The question goes in a connection's first message, unless edits are on their way. The same device then synced in three connections. The TypeScript SDK had no such wait.

**Test.** `TestAQuestionAboutErasuresDoesNotWaitForTheFeeds` in `client/session`.

**Cost.** None.

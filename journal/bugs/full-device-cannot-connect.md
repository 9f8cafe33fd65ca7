# A device that could write nothing sent nothing under a new token, or on its first connection

**How it showed.** In tests of a storage that refuses every write. With a token that had been renewed, the device never opened a connection. One that had never been online sent 24 of its 150 edits.

**Cause.** Before it connects, a tab notes a new token in the store, so that tabs know which has the newest. And the first Welcome has to be stored. Either failure ended the attempt.

**Fix.** With no room, the token is not noted. The first Welcome waits in memory, and is stored with the first verdict that is.

**Test.** The three under "a device whose storage can record nothing sends all its edits" in `js/client/test/sync.test.ts`.

**Cost.** None. A device still stores a change of user before it sends anything in that user's name.

**Review.** The three tests fail without the fix. Against a real node, eight devices that had never been online sent 300 additions each over their quota, half of them with six relaunches on the way, and half with a rejected edit.
Each sum was exact, and the rejection was kept. No other case with tokens was tried.

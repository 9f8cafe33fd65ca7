# After a restore, a tablet counted unsent work for everybody who had ever signed out

**Found by** an independent test of the fix to [the edits of a user who changed crew](restore-loses-the-edits-of-a-user-who-changed-crew.md), by a model. Release 0.4 does not have it.

**How it showed.** Ana synced and signed out with `remove`. After a restore from a backup that had all her work, `db.unsent` was `{ ana: 1 }`. The app would say that the tablet held her work until she signed in again, which she may never do.

**Cause.** A restore queues every stub, and only its user's token can send it. Both clients counted it like any edit in the queue.

**Fix.** Neither counts a stub, which holds no work. It is still sent when its user returns.

**Tests.** `js/client/test/dropped-history.test.ts`, and `TestTheStubOfAUserWhoHasSignedOutIsNotUnsentWork` in `client`.

**Cost.** None.

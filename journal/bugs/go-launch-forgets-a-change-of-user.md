# A Go tablet went back to the signed-out user at a relaunch

**Found by** an independent test of the guides, by a model.

**How it showed.** Sue signed out, and the tablet was handed to Ana. The next launch showed Sue's prices, and Ana's edit was later sent as Sue's.

**Cause.** Neither `SignOut` nor `SetUser` was stored, and a launch with no `Config.User` was the first user again.

**Fix.** The identity stores who holds the device. A launch that names nobody is hers, or signed out, and connects only with a token for her subject.

**Test.** `TestALaunchThatNamesNoUserIsThatOfWhoeverWasLastHandedTheDevice` in `client`.

**Cost.** An app that signs out and relaunches must call `SetUser` or give `Config.User`.

**Review.** A model that had not written the fix followed each way in which a launch can begin. Nothing leads back to the unnamed user, so that user's edits depend on being inherited, and [with no tokens they were not](go-sign-out-strands-work-with-no-user.md).

# The Go client never sent the edits that were made before the app named a user

**Found by** an independent test of devices.

**How it showed.** Edits that were made with an empty `Config.User` were neither pending nor sent once the app named one.

**Cause.** The empty name counted as another user. The SDK gives such edits to the first user.

**Fix.** So does the Go client, if the device has never connected with no user. If it has, the edits may have been sent, so they go only to a user whose token has the same subject.

**Test.** `TestEditsThatWereMadeWithNoUserGoToOneWhoCanSendThemOnce` in [readers_test.go](../../client/readers_test.go).

**Cost.** None.

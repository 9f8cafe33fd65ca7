# A colleague's download on a shared tablet doubled an edit

**How it showed.** Ana added 5, and her verdict was lost. Bo signed in and downloaded the space. Ana then saw 10, and by
correcting it she damaged the value on the server.

**Cause.** A download said which edits it held only for the connection's own subject, so Ana's edit was still shown on top of
records that had it.

**Fix.** The last step also has the marks of the device's other subjects. The SDK and the Go client use one only for edits of that
subject, since anybody can claim a device's id.

**Test.** "another user's download with a mark for …" in `js/client/test/consistency.test.ts`,
`TestADownloadMarksTheEditsOfADevicesOtherUsers` in `internal/shard/space/download_test.go`, and
`TestAnotherUsersDownloadTakesAnEditOutOfTheOverlay` in `client/queue_test.go`.

**Cost.** Protocol: optional fields at the end of a Snapshot.

**Review.** The shared marks were taken out of the SDK, the Go client and the server in turn. Each one's test fails.

# The collector deleted a photo that an absent device's edit named

**How it showed.** Bo copied a photo's reference while offline. The photo was gone when he returned, if the node had stopped soon after he began to
follow the space, or if its upload had begun long after he last synced.

**Cause.** The server noted a device's spaces only after five minutes or at the end of its connection, and dropped what it had not proposed when it
stopped. It also took a file to be visible only from the start of its upload.

**Fix.** A device is noted as soon as it follows a space, and a node that stops proposes what it holds. The collector also keeps each
file that an edit had named by the time that an absent device was last heard. A mention keeps that time once the log is trimmed.

**Test.** `TestADeviceIsKnownToFollowASpaceWhileItIsStillConnected` in `internal/edge/gateway/sighting_test.go`,
`TestARecorderThatStopsProposesWhatItHolds` in `internal/edge/presence/presence_test.go`, and
`TestAnAbsentDeviceKeepsAFileThatItSawNamedLongBeforeItsUpload` in `internal/edge/files/files_test.go`.

**Cost.** A sighting for each follow, up to 1 s more to stop a node that has no quorum, and a time in each mention.

**Review.** `TestTheTimeAtWhichAFileWasNamedOutlastsTheLog` was seen to fail when a mention has no time. A restore still forgot the device: see
[restore-forgets-absent-devices](restore-forgets-absent-devices.md).

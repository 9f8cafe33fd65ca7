# A Go client's 257th space stopped all syncing

**Found by** an independent test of devices.

**How it showed.** An app followed a new space each day. From the 257th on, the server closed every connection, and no edit was sent.

**Cause.** The client keeps following the spaces of earlier launches, and did not count them.

**Fix.** It asks for at most 256 feeds, and those of this launch come first. `Space.Denied` says that a space has given way, and `Client.Spaces` lists them all, so that the app can leave some. One launch's 257th `Follow` is an error. To refuse in `Open` would have left such an app unable to start.

**Test.** `TestTheSpacesOfEarlierLaunchesGiveWayWhenThereAreTooMany` in [follow_test.go](../../client/follow_test.go).

**Cost.** None.

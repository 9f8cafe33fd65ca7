# A moving job shows in neither of two spaces

**Found by** an independent test of the documents' limits.

**How it showed.** A job moved between two spaces while a device that follows both was offline. On a slow link it then showed the job in neither for about 2 s, and for longer if the link was lost meanwhile.

**Cause.** Each space's feed was sent by itself, so the departure could come before the arrival.

**Fix.** The gateway holds a feed at such a departure until the other feed has brought the arrival. Of two feeds that wait for each other, the one at the older departure goes on. That also serves released SDKs. Our first try missed the departures inside packed segments.

Pages do not say where a record went, so at first the gap remained in downloads. The last step of one that replaces a copy now waits for all the other feeds, and such steps are sent together. The SDK installs them in one transaction. A feed also waits for as long as the other gets on, and no longer for ten seconds in all.

A feed of the log [now waits on very brief connections too](../lagging-feeds.md#holding-the-old-feed). The gap remains for a download on those, where to wait could stop all progress, and while the other shard is down. The Go client installs the downloads one directly after the other. To close those, a device would have to go on showing a record that has left, and a download would have to say which of the missing ones have moved, and not been erased. That was not built.

**Test.** `TestADeviceHearsOfEachArrivalBeforeItsDeparture` in `internal/edge/gateway`. Downloads are in `lab/bugs/downloads-of-moving-records.test.js`.

**Cost.** A pull of the log reads one more row. For a device with several spaces, the gateway unpacks the segments of any that has had a move, and sends those with a departure unpacked. After a restore, a device shows its old copies until its slowest download has ended. Follow has one more field.

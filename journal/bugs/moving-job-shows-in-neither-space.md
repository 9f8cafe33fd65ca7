# A moving job shows in neither of two spaces

**Found by** an independent test of the documents' limits.

**How it showed.** A job moved between two spaces while a device that follows both was offline. On a slow link it then showed the job in neither for about 2 s, and for longer if the link was lost meanwhile.

**Cause.** Each space's feed was sent by itself, so the departure could come before the arrival.

**Fix.** The gateway holds a feed at such a departure until the other feed has brought the arrival. Of two feeds that wait for each other, the one at the older departure goes on. That also serves released SDKs. Our first try missed the departures inside packed segments.

The gap remains if the old space is downloaded afresh, since pages do not say where a record went. It also remains on very brief connections, and if the other feed fails or takes over ten seconds.

**Test.** `TestADeviceHearsOfEachArrivalBeforeItsDeparture` in `internal/edge/gateway`. The download's gap is in `lab/bugs/late-and-still-open.test.js`, and is expected to fail.

**Cost.** A pull of the log reads one more row. For a device with several spaces, the gateway unpacks the segments of any that has had a move, and sends those with a departure unpacked. A feed may wait ten seconds for each page.

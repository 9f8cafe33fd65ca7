# After moves, a device on a link that keeps dropping never catches up

**Found by** an independent test of the fixes to moves.

**How it showed.** A tablet missed 60 moves between its two spaces. On a link of 128 kbit/s that dropped every 2 s, it had not synced after 200 s. Release 0.2 took 8 s.

**Cause.** The fix that sends an arrival before its departure unpacks each segment that has a departure. It sent all of the segment's changes, those before the device's cursor too. A packed segment is continued on the next connection, but these began again each time.

**Fix.** Only the changes after the cursor are sent, and only departures among them cause a segment to be unpacked.

**Test.** `TestASegmentThatIsUnpackedForADepartureBeginsAtTheCursor` in `internal/edge/gateway`.

**Cost.** None. Such a segment still travels unpacked.

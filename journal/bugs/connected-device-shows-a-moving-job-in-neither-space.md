# A connected device showed a moving job in neither space

**Found by** an independent test of moves.

**How it showed.** On three nodes and a perfect link, a tablet that followed both spaces lacked the job in 134 of 400 moves, for up to 10 ms.

**Cause.** The gateway held a live departure only while the new space's feed was catching up. But a node hears from each shard by
itself, so that feed can seem level although the arrival has yet to come.

**Fix.** Every departure for a followed space is pulled, and so waits for a pull of the other feed. The same 400 moves then had no gap.

**Test.** `TestAConnectedDeviceHearsOfAnArrivalThatItsNodeHasYetToHearOf` in `internal/edge/gateway`. It withholds the news, since
three nodes in one process did not show the race.

**Cost.** Two pulls for each such move and device. For a device that follows several spaces, the gateway also decodes the head of
each live change. Neither was measured.

# On short connections, a small space never downloaded while colleagues wrote

**How it showed.** With connections of 5,000 bytes, 290 records took 12 s in a quiet space. With nine edits a second there were
none after 105 s.

**Cause.** A frame is continued by its name, and each fold rewrote the page and so renamed it. The device started the same page
again and again.

**Fix.** A device that comes with the starts of several frames is sent pages cut to 8 KiB, each of which it stores. A fold then
costs it at most one of those.

**Test.** `TestASlicedDownloadGainsBetweenFolds` in `internal/shard/space/download_test.go`, and
`TestADeviceThatKeepsLosingFramesIsSentSmallOnes` in `internal/edge/gateway/push_test.go`.

**Cost.** For such a device the server unpacks and packs up to 128 KiB on each connection, and small pages compress less well.

**Review.** Sliced and whole steps were mixed at random, across two replicas, in `TestADownloadIsRightWhateverItsConnectionsBring`. Every copy came out right.

# Only the last 64 writers of a value were told of its loss

**Found by** an independent test of the limits that the documents admitted.

**How it showed.** Seventy people each added 1 to a sum, and somebody who had seen none of that cleared it. Six of them had no conflict.

**Cause.** A field kept 64 claims on one thing. Each launch of an app is a writer, so a bound is needed.

**Fix.** Beyond 64, a claim takes the place of one from an earlier launch of its own device. Other claims go only beyond 1,024. So a bound remains, but a crew must have about a thousand devices to reach it.

**Test.** `TestAllWhoAddedAMemberAreToldOfItsLossUpToABound` in `model/resolve/bounds_test.go`, which had demanded the bound of 64.

**Cost.** A write copies a claim for each device that has a share in its value, so it costs more once over 64 have. We did not measure that.

# A few edits of thousands of merging writes stalled a crewmate's device

**How it showed.** An edit set the city of one record 4,096 times, each with a base, over an address that its author had not seen. A crewmate's device was blocked for 3 seconds, and the time grew with the square of the number of such edits. The fix for [the limit of 32 merges](merge-limit-items.md) had caused it.

**Cause.** Each write to a chain looks at all its cells, and each read merges them all with the value. The record's quota was the bound, but it allowed 15,000 cells, and it was measured only between runs and after 8,000 such writes. A space whose log packed into under 64 KiB was not measured for chains at all, nor was a record that had fewer than 32 writes between two measurements.

**Fix.** A chain also counts for the square of its length. The shard counts the writes to each record that may merge, and stops for a measurement after 128, even in the middle of a run. An edit that has more by itself is judged against its record's measured size before it is applied. An edit that would pass the quota is rejected as `quota_exceeded`, and kept. One whose author has seen the whole record is still applied, and a large field that takes no part in a chain no longer counts against it.

**Test.** `TestNoRunMakesAChainMuchLongerThanItsQuota` and `TestManyWritesThatMakeNoChainAreApplied` in `internal/shard/space/chains_test.go`.

**Cost.** The usual quota holds a chain of about 3,500 writes, where it held 15,000. A backlog of writes to one field that can merge takes a read and one more commit for each 128. A chain just within the quota still takes a device some seconds in all. The ledger and a measurement have new fields.

**Review.** The test fails if the shard never stops to measure. With the usual quotas, we sent an old app's backlog of 900 edits over a colleague's unseen change, and then three edits of 1,800 ops each, to a record that stayed and to one that had moved. All were applied, each request within 250 ms, and both changes stood. Edits of 4,000 writes that had seen nothing were rejected, in the moved record's new space too. With no record quota they are all applied, and a read then took up to 6 s. We did not time a device.

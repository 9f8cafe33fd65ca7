# Founders on early disks began a second history, although their seeds spanned the zones

**How it showed.** The first zone's disks were copied after the other zones' nodes had been added, and before any replica had moved there. The zone was later put back to those copies, and started while it was cut off. It served the old data, which [its flags were meant to prevent](../alone-at-the-start.md).

**Cause.** A node waited only for seeds that its stored map did not know.

**Fix.** It also waits for the seeds of other zones, if its map has most of some group's replicas in its own zone and there may be enough zones to spread them.

**Test.** `TestFoundersThatArePutBackWaitForASeedThatHadNoReplicaYet` in `internal/replication/cluster/history_test.go`.

**Cost.** Say that a zone has been dead for so long that its replicas were rebuilt in the other two, and that the whole cluster then restarts. It waits for the seeds in the dead zone, until they are taken off the list.

**Review.** The test fails without the fix. The first zone was also put back to copies from three other stages: with one further node added but not started, with a second zone settled, and with the third just joined. In six seconds of being cut off it led no shard, and after the other nodes had been restarted too, no write was missing.

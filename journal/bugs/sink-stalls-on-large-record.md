# One large record stalled the sink for a whole shard

**How it showed.** A record within its quota took over 128 MiB as JSON. If the sink's node had no replica of the shard, every space of the shard
stopped, and the sink named no cause.

**Cause.** Reads bounded the bytes that they loaded, and not those that they wrote. The answer was too large to send to another node, and the feed
took its loss for a passing fault.

**Fix.** A read stops with `too_large` once its answer passes 112 MiB. A page of records ends before such a record. The feed passes over it, names its
collection, and holds `asOf` back.

**Test.** `TestARecordThatIsTooLargeToSendStopsNoOther` in `internal/ops/sink/limits_test.go`.

**Cost.** A record of over 112 MiB as JSON gets 413 from every node, where it could be read at one that had a replica.

**Review.** The erasure of the record just before the large one was tried, and its row stayed: see
[sink-keeps-erased-values-in-a-gap](sink-keeps-erased-values-in-a-gap.md).

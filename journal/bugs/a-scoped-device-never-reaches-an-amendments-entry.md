# A connected device with a scope never reaches the entry that follows an amendment

**Who found it.** An independent test of [the fix for quiet spaces](a-quiet-space-rejects-a-new-write-to-a-split-entity.md), by a model.

**How it showed.** Ana's tablet has a part of a space, and stays connected while an amendment splits the region Leeds. It shows the new regions. She names the manager of Leeds, and that is rejected as `record_missing`, as if she had done it before the amendment.

**The cause.** Such a device pulls only when the log has something for its labels. The empty entry has nothing for anybody, so her cursor stayed before it. The same held in a busy space, for as long as her own part was quiet.

**The fix.** The log after a position from before the last amendment is news for every part. Each such device then pulls once.
We first had the gateway wake its devices at the first news under a new catalog. That news can be of an older entry, so the shard now decides it from the log.

**The test** is `TestTheFirstEntryAfterAnAmendmentIsNewsForEveryPart` in `internal/edge/gateway`. The story was also played on a real node, with the SDKs of 0.4 and 0.5.

**The cost.** Once a cluster has had an amendment, each question about news reads one more entry of the log. That was not timed.

**Review.** A model read the fix and saw no leak in it: the news names no record. It did not play it on a real node. The change to the promise check only tightens it.

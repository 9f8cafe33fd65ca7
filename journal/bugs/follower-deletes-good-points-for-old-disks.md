# A follower deleted every good restore point when its cluster was started on old disks

**Who found it.** An independent test of the operator's tools, by a model. Releases 0.3 and 0.4 have it.

**How it showed.** A node lost its disk and was started on last week's copy. The follower added a point of the old data, and in the same round removed all others. They were the only copy of the week's work.

**Cause.** The follower compared only the cluster's id and epoch, which old disks keep. A count of erasures that had gone down looked like a new erasure, dated from before the outage, so the earlier points were due.

**Fix.** Each point notes every space's head, and the time of the change there. A round is refused, as another cluster is, if a log is shorter than in the last point, has another change at that position, or if the catalog does not go on from the last one. Nothing is then removed. For a point of an earlier release the heads are read from its parts, once. A revocation is in no log, so each point also takes over those of the last.

**Options.** Counting only a rise in erasures would have kept the points for a day, while a plain `restore` gave last week's data. Comparing heads alone fails once new edits have passed them, which takes a minute in a busy space. Comparing the lists of erasures was dropped: the heads cover them, and a list that is read across shards could seem to shrink.

**Test.** `TestAFollowerRefusesAClusterThatHasGoneBack` in `internal/ops/backup`, which also sees the follower go on once the good disk is back.

**Cost.** About 50 bytes for each space in a point's contents, and two entries of each log are decoded again. Release 0.4 ignores the new members. Old disks whose logs have all been both overtaken and trimmed since the last round are not noticed.

**Review.** An independent test, by a model, kept a follower on a healthy cluster through a rolling upgrade from release 0.4, kills, pauses, splits, a quarantine, erasures, trimmed logs and a node that came and went. In three runs it took 96 points and never refused the cluster.

# Conflicts over smaller values had no bound

**Found** by an independent test at the limits of load, data and disk, by a model.

**How it showed.** Two programs overwrote each other's 30 fields of just under 16 KiB. After about 1,500 saves the record had a gibibyte of open conflicts, the leader had taken 9 GiB, and the record could no longer be deleted, erased or folded.

**Cause.** The quota for a record's conflicts applied only to an op with a single value of 16 KiB. A fold then stored a section that was larger than the node would unpack.

**Fix.** The quota applies to an op whose values have 16 KiB together. Once a space stores eight times the quota, it applies to any op that opens a conflict, and each conflict counts for 128 bytes besides its values. To check every such op in every space would be simpler, but it reads the record's conflicts, and a busy crew opens thousands a second. A stored section is now unpacked whatever its size, since it is the node's own.

**Tests.** `TestConflictsOverManySmallerValuesAreBounded` in `internal/shard/decide`, and those of `internal/shard/quota`. No test in the project has a section of over a gibibyte. That was played once: release 0.4 stored one of 1.38 GB, and after an upgrade the conflicts could be listed and the tablet's delete was applied. An erasure had not ended after 20 s, and was not watched further.

**Cost.** In a space with over 256 MiB of conflicts, each edit that opens another reads its record. An edit that finds no room is rejected as `quota_exceeded` and kept, so it can be retried.

**Review.** An independent test of this fix, by a model, filled the conflicts of ten records, each of which was refused after 36 saves, and restarted the node. Of a tablet's five small edits, only the one that would open a conflict in a full record was rejected, and it was kept. A clear and a delete of full records were applied. Conflicts over a single text of 15,000 bytes grew too slowly to reach the bound: 1,408 saves took 150 s on a busy machine.

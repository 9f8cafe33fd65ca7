# The scratch file took the disk's reserve, and all writes stopped

**Found** by an independent test at the limits of load, data and disk, by a model. It was new in release 0.4.

**How it showed.** Three nodes had 260 MiB free, and took writes down to 205. Each scratch file grew to 77 MiB, so the cluster stopped taking edits for good, with 3 MiB of data.

**Cause.** The file could take a third of what was free, with no regard to the reserve, and was emptied only once it was larger than all that was left.

**Fix.** Both rules now count only what is free above the reserve. So the file is empty by the time that the node would refuse a write.

**Test.** `TestTheFileLeavesTheNodesReserveAlone` in `internal/shard/scratch`.

**Cost.** The file is smaller by a third of the reserve, which is at most 341 MiB.

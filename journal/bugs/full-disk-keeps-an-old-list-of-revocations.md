# A node with a full disk went on taking revoked tokens

**Found by** an independent test of machines' faults, by a model.

**How it showed.** A node's disk was full, and it was cut off for a few seconds. Once it was back it took a token that had been revoked meanwhile, and one that was revoked later, until somebody freed the disk.

**Cause.** The mirror stood in for the directory until the next mirror had been written, and that write waited for space. The goroutine that reads the directory waited with it.

**Fix.** The mirror in memory and its file are now apart. A node acts on what it has heard at once, and another goroutine writes the file. Only the node's answer that it has stored an item waits for that. The node's own copy of the revocations had the same shape, for a disk that hangs, and is now written outside the poll too. A write of it that fails is tried again.

**Test.** `TestANodeWithAFullDiskActsOnItemsThatItCannotStore` in `internal/replication/cluster`.

**Cost.** Nothing.

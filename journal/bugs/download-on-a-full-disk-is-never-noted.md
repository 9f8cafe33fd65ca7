# A download from a nearly full disk was never noted, so its user's work was refused

**Who found it.** An independent test of the guard of tenure, by a model. Release 0.4 has it for a record that moves to another space.

**How it showed.** A node's disk was nearly full, so writes waited and reads went on. Ana's new tablet downloaded her part. The operator restarted the node with more room. Her job was given to Bo, and her offline work was refused, as that of somebody who had never held it.

**The cause.** A space notes each reader's meeting and leases by a commit. If that failed, only her next download tried again, and she made none.

**The fix.** A node owes such a note until its shard has stored it. It keeps those in `owed-notes.json`, for which a nearly full disk has room, and tries again each second. Before it passes on a subject's edits, it delivers her notes. A note has the position of its download, so it says the same however late it is.

Three other designs were considered. To let notes use the disk's reserve would help a disk that is low, but not one that is full, whose followers store nothing. To make first downloads wait would end the promise that reads go on. To believe the device would undo the guard.

**The test** is `TestADownloadThatItsShardCouldNotNoteStillCounts`.

**What it costs.** A file of up to 50,000 notes, which is written at most ten times a second while they change. An edit waits up to a second for each note that its node owes about its subject.

**What is left.** Her work is still refused, and kept, if it reaches the space through another node before the note does, as when the first node is down. So it is if that node is killed within a tenth of a second of her download, or loses its disk.

[A script](../../lab/open/core/work-is-refused-while-the-node-that-owes-its-download-note-is-away.mjs) shows the first case on three nodes. It passes if the first node stays up, although her work then goes through another too.

**Review.** A model that had not written this tried it in a rolling upgrade of three real nodes, where it [made edits wait](edits-wait-for-a-lease-beside-a-leader-of-04.md). The file was gone once its notes had been paid. It has names of spaces and subjects, hashes of labels and positions, and no values of records. It has no number of its own, so it can only gain members that may be ignored.
By reading, a lease runs from when its note is stored. So a node that returns after weeks with an owed note lets its subject change what her former crew was given meanwhile. That was not played.

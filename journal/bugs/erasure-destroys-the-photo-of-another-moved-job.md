# An erasure destroyed the photo of another job that had moved

**Found by** an independent test of the core, under load and by stories.

**How it showed.** Ana, offline, attached one photo to two jobs, which moved to two other spaces. One job was erased before the other's space had copied the photo, and the only copy was deleted.

**Cause.** The space that has such an upload only lends it, and one flag stood for all of its borrowers. The first borrower to erase the file cleared the flag.

**Fix.** The flag no longer decides. It only makes the space ask every space that has the file from it whether that still names the file. A count of loans would not do, since an edit is lent again each time that it is tried (reasoned).

**Test.** `TestAnErasureLetsAFileFollowAnotherRecordThatHasMoved` in [chores_test.go](../../internal/edge/files/chores_test.go).

**Cost.** The erasure of a lent file asks every shard, and waits while one is down or a node of release 0.2 remains.

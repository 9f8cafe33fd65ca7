# One bad block stopped a Go device for good

**Found by** an independent test of the product from outside, by a model.

**How it showed.** One block of downloaded records read as zeros. The device never finished a sync again.

**Cause.** To store the new download, bbolt had to walk through the bad block. Only damage outside the bucket of pages led to a new file, and compaction could
not pass the block either.

**Fix.** A commit or a compaction that meets damage copies all that can be read into a new file. To leave out the whole bucket of pages would have been simpler,
but unsent photos are in it. A cursor cannot step over a bad block, so the copy seeks every key that branches off the last one read. Our first version sought
only later keys, and lost all between two bad blocks if the first block was one of them.

**Test.** `TestBadBlocksCostAFileOnlyThePagesInThem` in `client/file_compact_test.go`.

**Cost.** The repair needs room for a copy of the file.

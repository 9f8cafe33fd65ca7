# One flipped bit in a chunk's name hid its records for good

**Found by** an independent test of the SDK, by a model.

**How it showed.** A device was `synced` with 2,500 of the server's 2,600 jobs, and told of nothing.

**Cause.** A chunk's checksum covers its bytes, but nothing said which chunks a space should have.

**Fix.** Each commit that changes chunks stores, for each space, the sum of their numbers, and a launch repairs a store in which that is wrong. The sums are in
the row of the chunks' counter, which release 0.4 writes without them whenever it adds a chunk, so the format is unchanged. [A damaged key in the queue's index](flipped-bit-in-a-queued-edits-key-goes-unnoticed.md) was mended later.

**Test.** "a chunk whose name is damaged is missed" in `js/client/test/storage/on-disk.test.ts`.

**Cost.** Each such commit, and each launch, goes through the names of all chunks. If release 0.4 only removes chunks from a space of such a store, the next
launch downloads again needlessly.

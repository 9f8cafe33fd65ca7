# An erasure of very many folders was one round, and a round with long ids held up its shard

**How it showed.** Records that can have children of their own were all kept in one row, which each step rewrote, and were announced by one command. And a round of 32,768 ids of 250 bytes held another group up for 0.5 s.

**Cause.** Only records that could have no children were forgotten between rounds, and a round was counted in records.

**Fix.** A round takes the lowest records first, so that the root leads to the rest, and forgets all but the root. It ends at 1 MiB, where each record counts for its id and 64 bytes. One command purges 1,024 records, not 4,096.
On a busy machine, with ids of 250 bytes, announcing a round took about 50 ms.

**Test.** `TestAnErasureOfVeryManyFoldersGoesInRounds` in `internal/shard/space/erase_rounds_test.go`.

**Cost.** There are two to ten times as many rounds. Each still reads the space's history, so the time grows with the number of rounds times the size of that.

**Review.** With rounds of any size, the test fails. Another group sent 100 edits a second to the same shard, on one node, at a load average of 20 to 70 on 32 cores.
While 200,000 children of one folder were erased, in 30 s, its ack p99 was 58 ms. For a tree of 100,000 with ids of 200 bytes, in 20 s, it was 52 ms. Children that had been rejected [broke P17](erasure-of-rejected-children-stalls-a-shard.md), which is fixed.

# Large moves, or reads of a much-edited record, slow other groups beyond P17

**Found by** `make bench-contain`.

**How it showed.** Another group's ack p99 was 312 ms beside the case `moves`, and 261 ms beside `packed`, against a limit of 250 ms. Other work shared the machine's disk, and the figures varied widely: three further runs had 138 to 520 ms for the first, and 191 to 369 ms for the second.

**Cause.** These come from one CPU profile of each, and from reading.

- Each step of a move of 4,000 records writes thousands of rows, and a replica installs one transaction at a time. Four such moves ran at once, so an edit could wait behind several of their steps.
- To read a record with hundreds of thousands of ops in its tail, a node grew two slices of tens of megabytes by doubling. Go cannot interrupt such a copy, and the garbage collector spent an eighth of the node's time waiting to. The read never yielded either.

**Fix.** A shard proposes transactions of 2,048 rows or more one at a time, and rests after each for as long as it took, up to 100 ms. The read refers to the tail's entries in place of copying them, sizes its cells once, and yields as other heavy reads do. In the one full run since, every case passed, with 194 ms for `moves` and 176 ms for `packed`. That is within the spread of the earlier runs, so it does not show how much was gained.

**Test.** `TestAnEditWaitsBehindOneWideTransactionAtMost` in `internal/shard/lead`, and `TestARecordWithALongTailIsReadWithoutCopyingItAgainAndAgain` in `internal/shard/machine`. That read took 1,296 bytes for each op before the fix.

**Cost.** Large moves on one shard take turns, and each step may wait 100 ms more. The benchmark made 21 moves both before and after. One move of the largest size is still installed in one piece, and was not measured.

**It came back.** An independent test of the limits, by a model, found `moves` failing steadily, with 253 to 326 ms. We had profiled a follower. The leader's profile showed both of its cores in the steps of four moves, each of which took about 300 ms and never yielded.
Go then looks at the network only every 10 ms, and an ack needs a dozen turns.

**Second fix.** A step of a move yields whenever it reads or writes a row, as deciding edits already did. On four cores of a busy machine the p99 fell from 292 and 350 ms to 109, and the median from 72 and 104 ms to 15. The attacker made 10 moves, against 10 and 12. The test is `TestEachStepOfALargeMoveOffersItsCoreAtEveryRecord` in `internal/shard/routing`.

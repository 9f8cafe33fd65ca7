# One small edit could stall a shard, and a large second move doubled its item

**How it showed.** An edit named a moved part a thousand times, and the array that held it had 4,000 items. Each op folded that array again, over one more cell, while the shard's other spaces waited.
And if the rewritten edit came to over 1 MiB, it was applied as it had been sent. A second move then left its item in two records, and nobody was told.

**Cause.** Only the result of a [relocation](item-moved-twice.md) was bounded, and not its work.

**Fix.** The relocation counts its steps, by figures on which replicas agree, and gives up after 32 million. If it gives up or its result is too large, an edit that takes an item from a record which some item has left unseen
is rejected as `too_large`, and kept. Any other is applied as it was sent, so a change to a moved item is a conflict. An edit that writes no such array no longer reads the row of departures.

**Test.** `TestToFollowItemsTakesBoundedWork`, `TestASecondMoveThatCannotBeFollowedIsRejected` and `TestHundredsOfItemsMoveInOneEdit` in `internal/shard/space/items_test.go`.

**Cost.** That rejection. The first test, which reaches the bound, took 5 s on an overloaded machine, so a hostile edit can still hold up its shard for seconds.

**Review.** Five kinds of edit were timed against the bound, and each held its shard for 2 to 4 s. One of them had 48 bytes. [That is fixed](relocation-holds-a-shard.md), and so is a removed item that came back silently when the shard gave up.

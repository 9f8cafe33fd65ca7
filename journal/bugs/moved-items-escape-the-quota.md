# The rows of moved items counted against no quota

**How it showed.** One edit moved 200 small items to a record with a long id. Their [rows of holders](erasure-hides-a-former-holder.md) took 39,600 bytes, for good, and the writer was charged 9,144 for all that she had done. A rejected edit made such rows too.

**Cause.** Only the edit's own bytes were counted, and each row repeats the ids of the space and of both records.

**Fix.** Whatever those rows grow by counts against the mover's daily quota, like the other rows that stay for good.

**Test.** `TestTheRowsOfMovedItemsCountAgainstTheirMoversQuota` in `internal/shard/space`.

**Cost.** The first move of an item uses about 200 more bytes of that quota. The rows do not count against the space's quota, since nothing could free them.

**Review.** Its test fails without it. We moved one item through 60 records with long ids, which fills several rows, with restarts in between, and did the same with moves that were rejected. The writer was charged more than the rows took in both cases.

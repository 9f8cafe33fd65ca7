# An item that an old app showed in two records ended in both

**How it showed.** In the promise check, an old app changed a part in job a, and received the part's move to job b before the verdict on that. So it showed the part in both. It changed the one in a again, and the part was then in both for good.

**Cause.** A change [followed its item](item-moved-twice.md) only through moves that its author had not seen.

**Fix.** When a shard sends a change after its item, it notes a departure at that edit's position, for its device alone. Until the device has seen that, its changes follow too. To remove the spare copy removes nothing.
A rejected change leaves such a departure too.

**Test.** `TestAnItemThatADeviceShowsTwiceStaysOne` and `TestAnItemThatARejectedEditShowsTwiceStaysOne` in `internal/shard/space/items_test.go`.

**Cost.** One more flag in a departure.

**Review.** Each test fails without its half of the fix. A third write was added, which changed the item, removed it, or added another. Between the verdicts a colleague moved the item on, moved it back, removed it or changed it, or the shard crashed. In none of those 18 cases did the item end in two records.

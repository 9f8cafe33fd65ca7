# A record that was put between two pending ones ended up last

**How it showed.** Offline the order was first, middle, last. After the sync, middle was last on every device.

**Cause.** A record with no position shows one that follows from its place in the log, which a pending record does not have yet.

**Fix.** The SDK writes a position when it creates such a record, as it does for the items of a list.

**Test.** "a record stays between two others that were pending when it was put there" in `js/client/test/consistency.test.ts`.

**Cost.** A create carries some 30 more bytes. The record goes after those that its device had seen, and no longer after all that
reached the server first.

**Review.** If a create writes no position, the test finds the middle record last.

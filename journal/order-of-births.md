# The order of late records is kept in their births

## The problem

A formula such as `photos.caption.last()` reads children in order of `born`, which is the position of the create. After a restore, creates return in the order
in which devices reconnect, so the formula gave another value, in silence. A test that plays [the same histories with and without a restore](known-bugs/returns.md#the-law)
showed how common that was: on release 0.3, 9 of 25 histories of formulas ended differently, through this bug or through the start of a sum.

A move had a related fault. Two records from different spaces can have one birth. The SDK of 0.2 breaks no ties, so it could take another `last()` than the server.

Apps that have shipped compute formulas themselves, and they cannot be changed. Whatever fixes the order must reach them through what they already read.

## The options

| Option | Old SDKs | Outcome |
|---|---|---|
| A reserved cell with the epoch and the position of the first create, by which formulas sort before `born` | Read the wrong child, or must be told to upgrade | Built, in commit d31b27bf, and removed. It was right on 0.4 alone. Every create after a restore missed the shortcut for good, and each of 63 uses of `DeletedSlot` had to be read for a slot that no catalog lists. It did nothing for ties |
| That cell, and a gateway that rewrites `born` for old SDKs | Right | Not built. The gateway passes the same bytes to all, and a device takes `born` from the position of the create. So it would have to decode pages and invent changes |
| Give a returning child its former, lower birth | Right order, but unsafe | Not built. A device takes an entry that was born before its form's cursor to have been on that form. A child that was created since the restore would also still come before the returning ones |
| Never use a position twice | Right | Not built. It needs a bound on the rate of edits, and two restores of one backup collide |
| **Raise the births of the records that must come later** | Right | Chosen |

## The design

When a create lands out of its turn, the leader sorts it back among its table's records, by the ranks that already order returning edits. Each record whose birth no longer rises
gets one more than the record before it, and is logged whole, as a repair is. Every release installs that. The same pass ends ties after an arrival. No reader has a new rule of order, and no capability bit is needed.

- The record keeps its first birth in a detail that old SDKs skip. The server and the clients of 0.4 date a record by that, so histories and exports are as they were.
- An entry of a list that nobody has placed takes its position from `born`. So it gains a cell with the position that it had.
- The pass runs once for a transaction, and only for a table on whose order some formula may depend. A count or a sum does not. It scans that table, and reads the histories of the records that the late ones pass.
- A restore can also lose the version that has the formula, and older apps then return before it is published again. So every late create and arrival leaves one row for its table, and the pass runs when such a formula appears. Until then, for about half a second, the formula reads the old order.
- The pass waits while a record that it would raise is moving out, since the other space may have its copy already.
- Each space that has had a move gets the pass once, for the ties that earlier releases made. The order that a restore under those releases gave is left, since users have seen it.
- The row and the detail are behind a gate of protocol 21. Until every node is upgraded, the order is that of 0.3.

Nothing new is a cell, so pruning, erasure, rules, exports and the sink have nothing to learn. A move carries both births.

## What was played

`lab/bugs/order-of-births.test.js` has seven stories. They were also played with the released SDKs, without the part for the Go client.

| Server | SDK | Stories that pass |
|---|---|---|
| 0.3 | 0.2 | 1 of 7 |
| 0.4 | 0.2 | 7 of 7 |
| 0.4 | 0.3 | 7 of 7 |

The Go clients of 0.2 and 0.3 were not played. They install a whole record, and sort by `born`, as the SDKs do.

## What it costs, and what is left

All of this is reasoned, and none of it was measured or seen.

- Each device that returns can have every record that colleagues have brought back logged once more. A move into a space scans each arriving table that is read in order.
- An SDK of 0.2 or 0.3 also dates a raised record by its new birth. It uses that date in two places. A copy of the record that carries no date is taken to be no older than the record, so a save of such a copy from before the raise may count
  a hidden value as seen. And an entity that was deleted after the record referred to it may show again on that device. Both need a formula that depends on that table's order.
- A record whose history no longer has its create is never passed, so a child that returns after the retention comes after it.

## The format of backups

The number stays 20. A new one would stop every continuous backup that is running, and keep the commands of 0.3 from a cluster that is being upgraded.
Release 0.3 keeps rows of a kind that it does not know, and reads a raised record as its SDK does. So it restores such a backup, with the same order.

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
| Give a returning child the very birth that it had | Wrong at times | Not built. A child that was created since the restore would still come before the returning ones |
| Never use a position twice | Right | Not built. It needs a bound on the rate of edits, and two restores of one backup collide |
| Raise the births of the records that must come later | Right order, but wrong dates | Built, in commit 5cdb9ca3, and replaced: [see below](#why-raising-lost) |
| **Lower the late record's birth to just below the record that it passes** | Right | Chosen |

## The design

When a create lands out of its turn, the leader sorts it back among its table's records, by the ranks that already order returning edits. It gets a birth half-way into the position
before the record that it passes, or one more than the record before it, and is logged whole, as a repair is. Every release installs that. A position has 4,096 births, so those that return next can follow it
without moving anything. If a gap fills, the records before it fall too. The same pass ends ties after an arrival, by adding one within the same position. No reader has a new rule of order, and no capability bit is needed.

- The record keeps its first birth in a detail that old SDKs skip. The server and the clients of 0.4 date a record by that, so histories and exports are as they were.
- An entry of a list that nobody has placed takes its position from `born`. So it gains a cell with the position that it had.
- The pass runs once for a transaction, and only for a table on whose order some formula may depend. A count or a sum does not. It scans that table, and reads the histories of the records that the late ones pass.
- A restore can also lose the version that has the formula, and older apps then return before it is published again. So every late create and arrival leaves one row for its table, and the pass runs when such a formula appears. Until then, for about half a second, the formula reads the old order.
- The pass waits while a record that it would change is moving out, since the other space may have its copy already.
- Each space that has had a move gets the pass once, for the ties that earlier releases made. The order that a restore under those releases gave is left, since users have seen it.
- The row and the detail are behind a gate of protocol 21. Until every node is upgraded, the order is that of 0.3.

Nothing new is a cell, so pruning, erasure, rules, exports and the sink have nothing to learn. A move carries both births.

## What was played

`lab/bugs/order-of-births.test.js` had seven stories at first. With raised births they were also played with the released SDKs, without the part for the Go client.

| Server | SDK | Stories that pass |
|---|---|---|
| 0.3 | 0.2 | 1 of 7 |
| 0.4 | 0.2 | 7 of 7 |
| 0.4 | 0.3 | 7 of 7 |

With lowered births, the seven pass with the SDKs of 0.2 and 0.3, and the first with their Go clients. Three more stories play such a record through an export, an erasure, a revert, an amendment and the expiry of its create.
The change feed names the record and its parent's collection as stale. The PostgreSQL sink, which reads the same changes, was not run.

A cluster of three real nodes, one of them on 0.3, was restored, and gave the order of 0.3 on the server and on devices. After the last upgrade and another restore, new children kept their turns.

## Why raising lost

The clients of 0.2 and 0.3 also take `born / 4096` as the position at which a record was created. The first design reasoned that a late date might do harm, and left it at that. Played with the released clients, it did:

| Story, after a restore | Server of 0.3 | Raised births | Lowered births |
|---|---|---|---|
| An entity is deleted, and a record that refers to it is then passed by a late sibling | It stays deleted | It shows again in both clients of 0.2 and 0.3, and not on the server | It stays deleted |
| The SDK of 0.3 saves an undated copy of such a record over a colleague's finer figure | A conflict | The figure is lost in silence | A conflict |

Lowering had been ruled out as unsafe, which was a wrong guess. In each place where those clients date a record, the date is a lower bound on what the user had seen, or one of several reasons to show an entity.
A date that is too early only makes them more careful. Lowering also logs only the late records again, where raising logged every record that they passed.

## What it costs, and what is left

These are reasoned, and were not measured or seen.

- A late record is logged twice. If two devices' records alternate, those of the first are logged once more. A move into a space scans each arriving table that is read in order.
- The SDK of 0.3 may report a needless conflict for an undated copy of a lowered record, since it counts the create's own hidden values as unseen.
- Births cannot fall below 1. If a record was created at position *p*, and over 4,096 × *p* others must pass it, it is raised after all, by a position for each further 4,096. The two stories above can then
  happen to edits within those positions. [A test](../internal/shard/births/births_test.go) has the case. To leave the order wrong instead would be worse, so [every restored log now skips far ahead](known-bugs/server.md#room-for-births).
- A record whose history lacks its create is never passed. We took that to follow from the retention, but [it does not](bugs/first-child-after-the-retention.md).

## The format of backups

At first the number stayed 20, since 0.3 restores a changed birth with the same order. But it also dates the record by it, in histories, exports and decisions. And an order to set edits aside no longer has
the members by which 0.3 judges it. So 0.3 does not read such a backup wholly, and the number is 21.

- A cluster writes 20 until every node is upgraded, so that an operator can still go back. It restores 21 only from then on.
- Release 0.4 reads both, and converts 18 as before. A continuous backup keeps its destination, since each point has its own format.
- A follower of 0.3 is refused once the cluster writes 21, with a warning in each round. To go on serving it was weighed: it labels every point 20, whatever the node sends. The only way to make 0.3 refuse
  such a point would be a row that looks damaged, and to call a sound backup damaged during a disaster is worse than one step in an upgrade.

This was played with real programs: followers of both releases shared a destination while the last node was upgraded. That of 0.4 went on. Release 0.3 refused the latest point and accepted an earlier one, and 0.4 restored the latest.

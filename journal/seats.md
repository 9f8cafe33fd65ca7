# Addresses, seats and moves

## The problem

About 44% of the first core's bugs were where a move, a restore and a reused id met. An id could pass from one record to another, so the server had to work out which record a late edit meant, from positions, epochs and likeness.
Each fix added a kind of evidence (identities, tenures, trails, restore points), and a restore could erase any of them. A move also renumbered every position that it carried, and a late edit was forwarded in parts, with up to four commits.

## The decision

A record has one *address* for ever: the space to which its create was sent, its table and its id. In a space, an id belongs to one address for ever. The right to decide an address's edits is its *seat*, which one space has at a time, even before the record exists.
These rules were first checked in a small executable model, with random and exhaustive interleavings and planted bugs.

| Option for saying which record was meant | Why it lost |
|---|---|
| An id alone, bound for ever | `p` moves from B to A, and Ana edits it. A restore undoes the move, and Cy creates `p` in A. Ana's edit reaches Cy's record |
| A random uid | Racing creates must merge, so uids need aliases, which restores lose. It adds 8 bytes to an op of 26 |
| A create follows its record | It overwrites another crew's job |
| Each write names the stamp that it replaces | It adds 3 to 4.5 bytes an edit, or 150 to 250 MB a storm. It gave no fewer needless conflicts than cursors, and a delete must name every cell |

| Option for a late edit | Why it lost |
|---|---|
| The old space forwards it, and keeps the verdict | Up to four commits, and backups must order those too |
| It is applied in parts | `partly_applied` broke atomicity, and caused a family of bugs. It is now rejected as `parted`, and retried in parts |
| An edit that the rules cannot judge waits | One bad rule stops a technician's whole queue. It is held instead, and its release is a retry |

A late edit is decided where its seat is, in one commit, and its receipt travels with the seat. The destination's log jumps past the freeze, so positions rise along a record's life and nothing is renumbered.
That made a move a copy of bytes. The limit rose from 4,096 records and 4 MiB to 65,536 and 64 MiB, and only the two spaces wait for it, where the whole shard did. Three moves of 6,001 records and 9 MB took 2.2 s on three nodes in one process, on four cores.

## Who drives a move

The first core had the caller's node carry the records, with a queue of deliveries for when it died. Now the source's leader does all three steps inside one call. The parcel crosses the network once, a retry of the call reaches the next leader, and that finishes whatever is frozen before it begins anything.
A new leader reads its shard's unfinished moves once. Polling a stored snapshot alone would have been simpler, but that is up to ten seconds old, and the record would be frozen for as long.

If the destination has yet to finish the move by which a seat left it, the source only waits and asks again. The first core drove the other move from there. With a lock for each space that can deadlock, and the other leader finishes it anyway.

## Cutting off writers

A pointer says whether the old space's writers may follow it. The first draft asked only the edit's own space, as the model does. But a job that goes from a contractor to the office, and is only then moved on with the cut-off, would stay open to the contractor.
So every pointer on the way must allow it. For the same reason a child that is created late leaves on its parent's terms: otherwise anybody who may write to both spaces would open a door by adding a photo.

The first core also required that the old space had met the subject before the move. We dropped that, since it cost a commit on a first read. That was wrong: somebody who joined a crew could then edit every job that had left it in 90 days, unless each move had asked otherwise. These options were weighed on paper.

| Who may follow a record | Outcome |
|---|---|
| Those who had written to the space | It rejects a new technician whose first edit is the late one |
| Those whose edit has a cursor from before the move | A writer can make one up |
| Those whose token is from before the move | An honest device returns with a new token |
| Those in the census of devices | It loses sightings, and knows nothing of HTTP readers or of rights |
| Those with a signed proof of a read | It alone would survive a restore. It needs a cluster's secret, and a change to both clients and to every HTTP caller |
| **Those whom the space had met** | Chosen again. A first edit notes it in a row that the leader reads anyway. A first read costs one commit, and a reconnection one row's read. An upgrade carries the rows of 0.1 over |

A restore loses the meetings since its backup. So if a record moves before a technician who was new since then has reconnected, her edit is rejected and kept, as it was in 0.1.
That stays a [documented limit](../docs/reference/backups.md#what-comes-back-by-itself). To trust a cursor from the lost epoch would let any newcomer follow every record for 90 days after each restore.

## What the model had left out

- **References that cascade.** Only a list's entry followed its parent at first, so a late note on a job stayed behind as an orphan. A new record now goes by its list, or else by its first such reference. Going by the first one that has moved would have been more useful, but two spaces then disagree about which that is, and the edit never settles.
- **Second parents.** A link holds only an id. A space that takes in a child therefore notes the address of the parent that stayed, or the child could not go back to it. Binding the id there too would have refused every later record with that id.
- **Ids of extracted items.** A clash no longer confuses two items, since both then show under longer ids. But that renames the other crew's item, so the move is still refused.

## Receipts at the retention

The first core forgot a writer after the retention. It then had to guess, from a cursor and the device's clock, whether an edit had been decided, and rejected it as `writer_forgotten`. A retry of that could count twice.
Now a receipt loses its position and its reason, and a writer keeps its next number and the codes of its rejections. That is about 20 bytes and its subject's name for each launch and space, for ever, and nothing is guessed. Receipts on seats stay whole.

## A large move

A job with 6,000 photos, of 9 MB in all, moved in about 0.7 s on three nodes that share four cores.

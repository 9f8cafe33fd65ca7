# Erasing by address

## The problem

Release 0.1 erased by id, and an id could belong to several records in turn. So an erasure followed its record's past from space to space, told each namesake from the others by the stretches of the log
in which it had the id, and had every replica redact its own log. That took about 2,500 lines in the shard alone, and 17 reproductions of bugs were about it.

In the second core an address never changes, and replicas run no logic. The plan was one list of erased addresses for the cluster, by which every shard removes values "wherever it has them".
It did not say where the list lives, or how a shard finds which of its spaces have any.

## Finding the spaces

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| One replicated list, which every space applies | Each erasure would read every log in the cluster. A transaction can read a shard's own rows only as they were up to ten seconds ago, so an edit could still slip past the list |
| Follow the pointers from the home | A record that goes A, B, A, C leaves no pointer to B. And a `parted` edit is kept in the space of its first op, where its second record may never have been |
| Each seat lists the spaces that hold its values | It costs the least for each erasure. But a space must register with a seat in another shard, and a backup can hold one half of that, so each restore needs a repair |
| Ask every shard which spaces have a row for the seat | Chosen |

A move leaves such a row anyway. A space that keeps a rejected edit to a stranger writes one, and then asks the seat whether it is erased. The erasure marks the seat first, and then looks for rows. So one of the two sees the other.
An erasure costs one lookup in each space that has ever had a move, and cannot finish while a shard is down. That has not been measured on a large cluster.

The list is therefore spread over the spaces. It outlives a restore as revocations do: each backup carries a copy, and a restore applies the union of those that it can find.
It does that just after the shards open, since a shard that is being restored takes no transaction. [Devices wait meanwhile](outliving-a-restore.md#devices-wait-for-the-erasures).

## One search for everything that is late

Deciding blanks an op whose record or parent is marked, before it reaches Raft. The rest of what arrives late was a rule each in 0.1: an invalid edit, an item named by its id alone, a grandchild of an erased record.
Here a rejection in a space that has any seat only leaves a row that says "search after this position". The same search that follows an erasure then blanks it, within ten seconds.
The price is that such values pass through the write-ahead log, which the hour allows, and that the edit's code is `invalid` or `record_missing` and not `record_erased`.

An erasure never races a move: it waits while any of its seats is frozen, and an erased seat cannot freeze.

## Fields

The catalog is a field's mark. A space announces the erasure in its log only after it has rewritten its pages and its log. The first plan announced it first, as for a record. But a repair in between would have copied the values
into a later entry, and no device would have been told again.

## What it costs

One space had 20,000 records and 200,000 edits, on one node with two cores of a shared machine. Three erasures of one record each took 331, 225 and 224 ms over HTTP.
A writer in the same space waited at most 33, 8 and 13 ms meanwhile, and 51 ms in the two seconds before. Release 0.1 was not timed beside it.

The code is about 1,900 lines, which is less of a saving than was hoped. About a fifth of it is for HTTP edits that could not be turned into ops, and for items that change records.

## What the tests found

| Found by | What was wrong |
|---|---|
| The random test, on two of its first four seeds | An edit created a child under one job and changed another job, which had moved. It was kept as `parted` in a third space, and the child's own space never heard of it. A search now watches the parents that a rejected edit names too, and has the child's seat erase it if it is still unborn |
| A ported test of files | The entry that announces an erased file has its hash, so the search for hashes took it for a use, and let the file be uploaded again |
| A ported test of unions | After an email `a` was erased, a late HTTP edit to it reached the call `a`. It is now rejected |
| The ported stories of gifts, on 5 seeds of 40 | The search for an item's givers stopped at the first that was alive, so spaces further back never heard of the erasure |
| The test with failing nodes, on a busy machine | A record arrived and was erased while the space was being searched for another. That search blanked the arrival, but had to leave its note, the record's history, for a fold. The record's own search then saw nothing to blank, so every replica kept the note. A change now loses values and notes in one step, after a fold if need be. The test names only the first node that has a value, so the first guesses were wrong: a restart, a split, or a missed compaction |
| The lifecycle check, in 1 of 33 short runs | An edit was kept as `parted` in a space that had never had its second record. That space wrote its row only in the next background search. So an erasure could return while the values were still there, and a later edit stored them for ten seconds. The row is now written with the rejection, and the carrier says which seats it found erased. We first suspected that day's changes to lost children, but the gap was in the design above |
| Reading | `lens.Install` dropped whichever record had the key of an erased address. A space can now announce a stranger's erasure, so that would have lost a namesake |
| Reading, and then a test | The SDK forgot a field's erasure if a download told of it in one transaction and ended in the next |

## Items

An item that has moved between records stays in its earlier holders' histories, as in 0.1. One way out was to expire the earlier holder's history, and trim the log, through the move. That would take a living record's history
without asking, and still leave conflicts and devices' copies, so the erasure is refused as before. The holders are now found from the ledgers, which note each move of an item, and need no index.
A ledger expires, so at first a gift that was older than the retention was missed, and the erasure reported success. An expired move now leaves the item's id in both ledgers. Before a whole record or a departed copy expires, its space notes those ids, and the files that it has named.

A rejected HTTP edit names an item by an id that may later be another's. The erasure used to guess from the present state whose it was, and could empty an edit to a living item. The leader now notes the item's hidden id when it rejects the edit.

# Erasure

> **Partly replaced** in the second core. The way that values leave the disks stands, but an erasure now finds a record's copies by its address: see [erasing by address](erasing-by-address.md).

**The problem.** Nothing here ever rewrote data, so a deleted name stayed readable in history. A test that writes a marked value in eleven ways, and then searches the nodes' raw files, finds all eleven.
They rest in pages, the log, conflicts, rejected edits, the reasons for rejections, the rules' excerpts, an earlier space, a photo, the write-ahead log and obsolete tables. Moves, rules and files had each just added a place, so a patch for each place would have been out of date within a week.

**The choice** is one redaction, which takes erased values out of the four things that can hold one: an edit, a record, a conflict and a draft. The same code finds the files to erase, rewrites the store, and filters late edits.
Below that, two mechanisms know nothing of values: the store compacts what has been redacted, and the write-ahead log keeps nothing for long. The options in this entry were reasoned, and only the chosen ones were built.

## The log

| Option | |
|---|---|
| Encrypt each record under a key of its own, and destroy the key | Every space would pay, whether or not it erases. Ciphertext does not compress, and pages and the log are stored and sent compressed |
| Fold, and trim the log past the erasure | It is the least code. But one erasure would destroy the history of every other record in the space, and send every follower and device back to a download |
| Rewrite it while the command is applied | A history can be 16 MB, and the shard's other spaces would wait |
| **Rewrite it in the background, and keep every position** | Each replica does it alone, as it folds. The records do not depend on when, so replicas still have equal digests |

An op on an erased record becomes a `purge`, and is not dropped, because an op's index in its edit orders new list items. Only the folded part of the log is rewritten, since the stored sizes of the tail decide where replicas fold.
So the announcement is folded at once, as an expiry is.

A change keeps the bytes that its device compressed, and a rejected or forwarded edit is only a patch over them. The redaction therefore looks beneath patches too, and a run with a late edit is compressed again.

## The write-ahead log

The first design had the store tell the node to trim its log after an erasure. That misses the values in a late edit, in a shard that has since been split, and on a node that no longer has the replica. It would also make a node that is restarting need a whole copy
whenever somebody erased anything. **So the log is bounded by age instead, always.** It ends a file every 15 minutes, and drops those that ended 15 minutes ago. This is the one cost to a cluster that never erases:
a node that is away for longer may be refilled by a copy, where a quiet cluster's log would have served it.

## Fields

If `address` was split, an old cell holds the `street` too, and lenses run both ways. Erasing one slot would also change how its neighbours are pruned and merged, so replicas that had folded at different times would differ.
So a field is erased with every slot that a chain of lenses ties to it, or not at all. The catalog checks after every entry that no supported version depends on those slots, which both refuses an early erasure and stops a later `restore`.

## Files that only the trimmed log named

An erasure first found its files in the record, the log, the conflicts and the kept edits. An independent fault run then erased records after their logs had been trimmed, and could still download 11 photos.
Nothing said any longer whose they were: each had been replaced, or was the copy in a space that its record had left.

| Option | |
|---|---|
| Erase every file that nothing names | It would take other records' files, and a file that is uploaded before its edit, which edits that have yet to arrive may need |
| Pass the hashes from the new space to the earlier ones | It misses a photo that was replaced |
| Note each file's records as edits are applied | Every edit would pay before its acknowledgement |
| **Note them when the log is trimmed** | Chosen. An erasure finds the files that it would have found in the whole log, and no others |

Each note, called a mention, is one key of about 100 bytes with a position, a hash, a slot and a record. It stays until that record or field is erased, even if the file is collected.
Trimming now unpacks each entry that it drops, in the background. The options were reasoned, and that cost was not measured.

Three cases were left, in which the log had never said which record a file belonged to, or had not said whose child that record was. Reading the code found a fourth. In each, Apply now stores what the erasure will need, just before the last other trace goes:

| The file was named by | What is stored, and when |
|---|---|
| A rejected edit that is no longer kept, or never was | Its mentions, and the parents that it gave to any record, when its content is dropped |
| A child that has expired | Its parents, when it expires. If another record has its id by then, only the history before the expiry is erased |
| A record that has left the space | The space that it went to, when it leaves. That one row replaced three searches: of the addresses, the log and the conflicts |
| A late edit that followed the record, in a run that the log had to pack again | Its mentions, when it is forwarded. The device uploads the file to the old space |

These rows hold ids and hashes, and no values. Nine short stories test them, each of which runs past the retention and trims the log before it erases. To note every item's parent when the log is trimmed would have needed no
change to Apply, but would have cost a row for each item of every list, for ever (reasoned).

## A file that another space still awaits

[The third audit](third-audit.md) lost a photo. Two records named it before it was uploaded, one moved away, and the other was erased. The erasure dropped the old space's row for the file, and with it the note that the new space was owed a copy.
The same loss had three more ways to happen: the copy was only waiting for the store or for a quota, a late edit named the file after the erasure, or the record passed through a space that had erased it.

| Option (reasoned) | |
|---|---|
| Do not erase a file that is owed | If the copy is owed for the erased record itself, its photo would be accepted and served |
| Make the copy before erasing | There may be no bytes to copy for weeks |
| Send the upload on to the new space | It needs a second path for uploads, and does nothing for bytes that have already arrived |
| **Keep the file in transit** | Chosen. The file's row is marked as erased, but still lists the spaces that are owed a copy. The space takes the bytes, serves them to nobody, and deletes them once no other space awaits them |

A space awaits a file if it has not erased it, or names it, or owes it to a space that awaits it. That is asked again at each upload and every half minute, since the last record to name the file may be erased in a space that has never heard of the first.
The row's format is unchanged. If a node dies between dropping such a row and deleting its bytes, [the shard's leader deletes them](bugs/erased-bytes-outlive-a-dead-node.md).

## Devices

A device that is far behind is sent pages, and never sees the announcement in the log. It would keep the values in its conflicts, its rejected edits and its replaced chunks. So the last step of a download repeats the announcements since its cursor.
The code adds 0.6 KB to the SDK's core, and the test's ceiling went from 80,000 bytes to 81,000. Loading it on demand was rejected, because [a browser does not try a failed `import()` again](sdk-size.md).
SQLite's `secure_delete` does not reach its journal, so a commit that erases also truncates that.

## What it costs

One run at `441a312`: three nodes on loopback with two threads each, on a machine that was busy with other work. The records have about 100 bytes, and one shard holds all the spaces.
One caller erased records one after another, while a second made single edits to another space.

| Records in the space | Erasures | Median, and slowest | The other space's acks: p99, and slowest |
|---|---|---|---|
| 1,000 | 400 | 81 ms, 140 ms | 11 ms, 20 ms |
| 10,000 | 20 | 108 ms, 150 ms | 12 ms, 24 ms |
| 100,000 | 20 | 336 ms, 469 ms | 19 ms, 39 ms |

About 50 ms of each is one pause, while the caller waits for the redaction. The rest grows with the history. Erasing a field from 1,000 spaces of 50 records, on four shards, took 11 s in one run.
An edit to a space that has never erased anything costs one more comparison, and that was not measured either.

## How it is tested

The tests search the nodes' files for marked values, and try to decompress at every offset, so they need to know nothing of the format. They first check that they find each value, and that the values of other records stay.
`make faults` does the same after three callers have moved and erased records, while nodes were killed or emptied 20 times and both shards were split.

**At first the search proved less than it seemed to.** We removed in turn the compaction, the second compression of a late run, and the look beneath patches, and the tests passed each time.
The values had never reached a table, and the runs were too small to be patched. The tests now wait for the tables and pad the runs, and each of the three removals fails them.

## What went wrong

- The announcement touches no record. A fold of it alone wrote nothing, so its header was not stored, and the erasure waited for ever. It passed whenever the purge and the announcement were folded together. A header is now stored whenever it has changed.
- A leader finishes the erasures that it finds open, from a list that can be stale. At first it did so by asking for the erasure again. Where the record had moved away and another had taken its id, that could have erased the wrong one. Reading the code found this. A leader now only resumes.
- A purge counts as a whole segment of the log, so that it is sealed at once. With two for each erasure, 256 erasures would have trimmed all of a space's history. The redaction now gives them their true size, and after 400 erasures the log still began at its first edit.
- An independent fault run saw the call return while the record's first space still served its photo. By our reading, the caller had found another node at work on an earlier space, and left that to it. A caller now helps to finish every open erasure that it meets.
- The third audit saw an erasure succeed while its record lived on. The erasure follows forwarding addresses, and took a second visit to a space to mean that the record had expired somewhere on a circle. But the record had come back and left again meanwhile.
  It now stops only when it meets the same departure twice.
- Reading that code found a second race. The old space waited for an unfinished move only if the erased record was the one being moved, and not if it was a child of that one. It would then have kept the child's history.
- A test then ran the whole walk on a node, with moves between its reads, and reviewing it found a third race. A late edit creates a photo under an inspection that has gone from A through B to C. Its carrier pins it to skip B, and stalls before it tells B.
  The erasure followed A's address to B, found no trace there, erased the id, and succeeded while the photo was created in C. It now waits in A until the edit has been decided, by when every skipped space has its address.
  To read the addresses again at the end would also have caught this, but not if the caller died first: B's erased id would have stopped the next attempt (reasoned).

## A space that is visited twice

The test of erasures against moves failed once on two cores, and then in 10 of 96 runs with eight copies on those cores. A record had gone from A to B, back to A, to C and to B, and A had yet to finish the move to C.
An erasure that reaches a space on its own path stops there, so that it does not go in circles. It did so even while that space said that a move was unfinished, so nobody came back for what the move left. It now waits, and 96 runs of 96 passed.

# The SDK on the second core

## The problem

Release 0.1's SDK merged. Every device ran the server's rules on every write, so each bug in merging was there twice, and could not be fixed in an app that had shipped.
It was slow too: 200 offline edits to an array of 150 items, against 20 of a colleague's, blocked the app for two minutes.

The new one installs what the leader has decided, lays its own pending writes on top, and says what its user had seen. [The specification](../spec/device.md) has the rules.
This entry is about what those leave open.

## The layers

`base`, `expr`, `lens`, `wire`, `storage`, `store`, `replica`, then `view` and `sync`, then `edit` and `files`, and last `api`. A folder imports only earlier ones, and no file is in a cycle,
not even through a type. The linter checks both.

## Decisions

**The log is installed without decoding its values.** A text, an array or an object stays a view of the frame's bytes, and is copied into the record's. Pruning needs only slots, and runs once
for each record in a batch of 128 edits. So of 2,000 writes to one array, the device decodes about one in each batch.

**Conflicts are rows of their own,** and not part of a record's bytes. To list them reads no record, and a write costs the same however many its record has.
A device keeps those in which its own id made a side. To go by the user would lose the conflicts of the other users of a shared tablet.

**Pending ops are indexed by table and id, across spaces.** A new op is laid on the cached record, and any other change lays that one record's ops again. Records are read only through
`Replica.look`, one at a time, so they can later stay on disk.

**What was seen is a linked list.** Each record on show points to its last pending op, and that to the one below. A form keeps the pointer, which costs nothing and never changes.
A save walks it to find the slots that a pending write had covered. At first 6,000 edits to two records took 12 s that way, so an op now takes the place of an earlier one that says nothing more. They take 1 s.

**A difference never shows twice, at the price of sometimes not showing.** A pending change to a sum shows as a difference only if the device has read every entry since it was made, or has its verdict.
After a download, a move or a restore it shows as typed. The alternative was a mark in each copy for each writer, which release 0.1 had, with many bugs.

**A form is found by identity, and else among the last 32 documents of each of 512 records.** If it is saved twice from one view, what it added the first time counts as its base.
To take all of the first save as the base was simpler, but two forms that show one record get the same object, and the second would then undo the first.

**A draft guesses only at items that the app has enumerated.** The specification takes every unknown object in a draft to be new. But `draft.items[0] = { ...draft.items[0], done: true }` is common,
and would lose that item's hidden fields. The draft's proxy sees the spread, so just that item is open to matching.
An array with no known item left is matched as a whole, since the app may have refilled it from a form. That also took a new item for the only old one, which the app had removed, and gave it a colleague's tick.
So to take one item out with `splice`, `pop` or `shift` counts as a removal. To count every change in place would have lost the hidden fields of an array that `splice(0, n, ...copies)` refills.

**A move of an item shows only while its source has the item.** The first version placed it regardless, and showed it twice if a colleague had moved it first.

**`increment` needs `merge: sum`.** On any other field two increments would conflict, which nobody who calls it expects.

**A store of release 0.1 is refused before any write,** with `upgrade_required`. If damage has lost the row with its format, its edits give it away.

## Wrong guesses

- **A retry should not conflict with its author's later write,** as in release 0.1, so it named her later edits as seen. The check of ordinary use then counted three silent losses in 3,000 saves:
  she had never meant the retry to undo them. That is taken out again.
- **A new record had the zero cursor,** since the device has no copy of it. Then to delete an entity that only references imply had seen none of them, and the leader skipped it. A create now has the cursor of its space, or that of an older parent.
- **A restore need not rewrite the queue,** since cursors now carry their epoch. But a full storage may have given up rows that are only in memory, and the rewrite is what stores them again.
- **A conflict's side could be named by its slot.** The leader keeps only the part that clashed, so an old app was told that it had lost a `street`, which it has never had. Both readers now name the whole.

## What a return costs

These are seconds of the device's processor, with the longest block in brackets, on SQLite in Node 20. A colleague has made a tenth as many edits. The machine was busy, and single runs vary by up to half.
Every run ended right, with no conflict.

| Offline edits | Release 0.1 | Now |
|---|---|---|
| 2,000, mixed, over 100 records | 13 to 21 (1.7 to 7.4) | 1.8 to 2.7 (0.17) |
| The same, as a collection | 9.3 (1.5) | 2.5 to 4.0 (0.47) |
| 2,000 to one sum | 1.1 (0.12) | 0.4 to 0.6 (0.08) |
| 2,000 to one text | 182 (9.9) | 1.4 to 2.1 (0.08) |
| 2,000 changes among 20 items | 115 (8.1) | 1.4 (0.24) |
| 2,000 changes among 150 items | over 90 | 2.4 (0.31) |
| 200 additions and removals among 150 items | 157 (123) | 0.5 to 0.9 (0.10) |
| 2,000 of those | not tried | 2.2 (0.20) |
| The same, as a collection | over 90 | 3.7 (0.31) |

The last case once took 11 s, when the server was slow. It then answers in many small batches, and after each a live query laid all the remaining edits again.
Live queries now rest while a backlog is sent, as they did during a download.

Opening, downloading and querying 50,000 records cost about what they did, since that code was kept.

**What is left is the size of an edit.** A tick in a list of 150 carries all 150 items. The device stores that as JSON, compresses it, and stores it again for restores, and the server
spends 5 to 7 s on 2,000 of them, so the last case takes 6.5 s by the clock. To get under a second needs a write that is a difference by id. Also, a composite is still put together afresh after any change,
which makes an edit to one of 8,500 rows cost 9 ms.

## Size

| | Release 0.1 | Now |
|---|---|---|
| The core, gzipped | 145 KB | 102 KB |
| With files | 156 KB | 112 KB |
| Lines in `src` | 29,400 | 23,000 |
| Of those, `lens` | 8,800 | 3,800 |

The aim was under two thirds of the lines. It was missed because over half of the SDK never had to do with merging: expressions, storage, files, the link, tabs and queries.

## How it is checked

- The SDK reads what Go reads in all the stories and in random histories, through its own intake, store and views. A run of 10,000 random edits agreed.
- With `STORIES=.`, `recipes.test.ts` writes every story that an app can tell through the public calls, on real nodes. 811 of 822 gave the story's answer. The other 11 need something
  that the test or an app cannot do, such as to write to a record that it knows is deleted.
- [The safety net](changed-sdk-tests.md) passes.

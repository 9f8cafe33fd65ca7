# The Go client's records on disk

## The problem

Native apps are to be thin layers over the Go client. That loaded its whole store, and kept every record decoded. With 50,000 records a launch took 0.8 s and 230 MB.
It had no queries, so a first screen listed everything.

## The options

| | |
|---|---|
| SQLite in pure Go | *Reasoned.* It is a second engine in the library, and every store would need converting before its edits could be sent. Its indexes cannot run lenses, so the same code would have to fill them. Encrypted, they would show their values |
| Pebble | *Reasoned.* It writes random changes well. But it is a directory where apps have a file, and to erase a value means compacting its levels |
| A bbolt key for each record and each index entry | *Reasoned.* A key that the file has lost looks like a record that never existed, and only a pass over all keys can tell. Keys must be plain to stay in order, so encryption could not hide them |
| **Sorted pages of 8 KiB as bbolt's values, with a directory** | Chosen. A lost page is noticed when it is read. The storage sees only page numbers, so encryption is a wrapper, and any `Storage` that an app has written still works |

A record that changes is first stored *loose*, as release 0.3 stored them all, and is packed into the pages once a space has 256. So an old store is just one with nothing packed.
Its conversion is the ordinary packing, in commits of 2,048 records, and a kill or a full disk only puts that off. An index describes exactly the packed records.
A query merges it with rows for the loose and pending ones, which it keeps until they change. Indexes are therefore written in bulk, and never during a return.

## Figures

These are from `make bench-tablet FLAGS='--clients go'`, with the old and the new code in turn, three times, on four cores of their own. The rest of the machine was overloaded, and shared the disk.
Each time is to a sorted page of 50, and every answer was checked. A size is records / own edits / missed edits.

| | Before | After | Peak memory |
|---|---|---|---|
| A launch with 50,000 records | 710, 785, 834 ms | 4, 4, 6 ms | 235 to 17 MB |
| With 2,000 edits pending | 776, 875, 932 ms | 98, 107, 115 ms | 250 to 46 MB |
| The first launch after an upgrade | 0.95, 1.05 s | 0.35, 0.35 s | 280 to 48 MB |
| A return: 5,000 / 2,000 / 2,000 | 0.30, 0.32, 0.38 s | 0.19, 0.22, 0.29 s | 70 to 45 MB |
| 50,000 / 2,000 / 20,000 | 2.9 s, 11.5 s, over 120 s | 0.94, 0.95, 1.01 s | 330 to 75 MB |
| A first download of 50,000 | 1.6, 2.0, 14 s | 1.25, 1.31, 1.50 s | 365 to 96 MB |

The old code's worst runs were waits, probably for the disk, since its CPU was 1.6 to 2.2 s. Compare with its best.

What each step gained by itself, in single runs at a load of 50 to 350 on 32 cores. The time in commits and the CPU are steadier than the wall clock.

| The return at 50,000 / 2,000 / 20,000 | Seconds | CPU | In commits | Peak |
|---|---|---|---|---|
| Everything in memory | 2.15 | 1.86 | | 333 MB |
| Pages, read through bbolt's map | 2.35 | 1.98 | | 97 MB |
| Reading a page with `pread`, once bbolt has said where it is | 1.17 to 1.38 | 1.26 to 1.36 | 0.52 | 97 MB |
| Appending changed records in batches, in place of a key for each | 1.10 to 1.16 | 1.10 | 0.22 to 0.29 | 72 to 78 MB |

`BenchmarkQueries` has 50,000 records. The first run of a query builds its index.

| | First run | Later |
|---|---|---|
| Converting a store of 0.3, and a page | 1.4 s | |
| A page of 50, by status and title | 0.36 s | 1.8 ms |
| A count | 0.25 s | 6 ms |
| Sums by group | 0.27 s | 30 ms |
| A page of a search | 2.3 s | 0.8 ms, or up to 55 ms for a word that no record has |

## Wrong guesses

- **The map of the file is not free.** All that bbolt touches counts as the app's memory, and 2,000 scattered records touch most of the file. Dropping the map after each megabyte kept memory low, and cost 0.4 s of the return in faults.
- **A download is not in order.** Its pages are, but up to 16 MB come as a log of random ids. Writing the new pages ahead of the commit took the first download's peak from between 160 and 195 MB to 120. Doing the same during the log took it back to 162, since each write then touched every page.
- **Packing must never begin a batch.** One that did left the old values under their own keys, where an erasure would have missed them. The random test of `stored` found that, by looking for every dead value on its disk.
- **A balancer's 503 is no sign that WebSockets are blocked.** The first fallback counted it as one, so a fleet would have come back from an outage by polling.

## What a second reading found

- **A reference that was copied to another space was not uploaded unless the device held the file,** and nothing said so. Every reference now makes an upload, as in the SDK. A device that lacks the file asks the edit's own space, and then the others that it knows.
- **An unsent file outlived its erased record.** The edit reached the server with no values, so the server could not tell whose the file was. An upload now lists the edits that need it, and goes with the last. To search the device's edits for that would lose a file whose applied edit had left the history.
- **`Sync` and `Uploaded` succeeded once their user had gone,** since the next user had nothing unsent. They now fail with `ErrUserChanged`.
- **The store held.** Tests now kill a real process while it packs, indexes and encrypts a store of release 0.3, fail each commit of a download that writes its pages ahead, and search the file after each of 36 erasures. The stores of releases 0.1 and 0.2 were not killed so.
- **The SDK keeps a new user's applied edit on show.** It drops an edit by the stored copy's cursor, and admits the user in the transaction that moves that.

## What stands in the way

- **A launch lays every pending edit,** and reads its record. That is nearly all of the launch with a backlog, whose median in 31 runs was 87 ms. Decoding the edits on other cores gained nothing, and nor did reading a page with `pread` the first time too. The SDK stores an outline of its first page; this client does not.
- **A return is one goroutine that computes.** Of its 1.1 s of CPU, 0.39 is reading and decoding a record for each missed edit, 0.21 is the collector, and 0.13 is the rows of the first query. A page is read for each edit, since the log is in no order of id.
- **A first download peaks at 85 to 125 MB,** because its log is applied in memory and saved in one commit. At 200,000 records it was 178 MB.
- **Any new version or amendment drops every index,** which costs 0.3 s for each at 50,000 records. The SDK names a column by its lenses, and so keeps most.
- **A search has no inverted index.** It is one more column of the query's index, which makes it live for nothing, and costs a pass for a rare word.

## Lowering has its own package

The code that turns saves into ops is in [`model/lower`](../model/lower). It was first left in `model/lens`, since it used 65 private names of the translator, and the translator used 9 of its.
Nothing now points back. The lens's graphs, formulas and versions stay private, behind five new functions, and `NamedOp` has lost five fields that only lowering used.
The price is that `Shape`, `Field`, `Composite` and `Subject` are public, with the functions that read a record through them. A narrower interface would have meant rewriting the code, where this move could be made by the type checker.
The tests of `model/lens` and `model/resolve` lower 114,245 edits, and the old and the new code gave the same ops and errors for all of them.

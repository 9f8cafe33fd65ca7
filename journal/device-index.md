# Fifty thousand records on a tablet

> **Partly replaced.** A query with a long result now [returns before its records are decoded](long-results.md).

**The problem.** With 50,000 records in Chromium, a new user's first download took 17.7 s and froze the page for 4.9 s, and a cold start
took 2.6 s. The targets are a third of those times, and no block of the main thread over 100 ms. Reads have to stay synchronous.

[The first design](device-storage.md) had three costs that grew with the number of records, and not with what the screen shows:

1. Each record was a row of the storage, and IndexedDB is slow for each row.
2. A download was written twice, the second time in one transaction.
3. A query's first run made a document of every record, through the lenses, and then sorted them all.

## The choice

**Records lie in chunks, as in Bitcask.** A commit appends one row with all the records that it changed. A header of hashes lets a table's
index be built in typed arrays without reading a record. A download is written once, behind a mark, and installed by deleting the mark.

**Each chunk has an index of columns**, with the values that the app's version shows. A chunk never changes, so its index is never updated.
A query scans the columns that it needs, keeps the best few, and makes only those documents. Records that the device has edited, and children
of deleted parents, are left out of the scan and read in the old way.

**Everything that can be done ahead is done in slices of 8 ms**: indexing, building the hash tables, decoding the columns that the last
launch used, and reading the edited records. None of that is needed for a right answer. A read that comes too early does the work on the spot.

A live query with no limit must make every document. The first benchmark had none, and so did not show that one froze the screen for 955 ms at the end of a download. It is now run in slices too, and
sorted in runs that are then merged, which left 40 to 90 ms.

[The performance page](performance-of-0.1.md#on-a-slow-tablet) has every figure, with PouchDB and Jazz 2 beside them. In Chromium the download takes 1.7 s and a cold open 0.33 s, and
neither blocks for more than 40 ms. A `list` of all 50,000 records still blocked for over half a second, until [its records were made lazily](long-results.md).

## What else was considered

These were reasoned about, and not built.

- **Sorted pages with an overlay of changed records**, which would keep the server's pages exactly as they came. But two weeks of a crew's
  edits touch nearly every page, so the overlay must either become rows again or be merged into the pages. With a hash index, a page and a
  batch of changes are the same thing, and there is one mechanism.
- **Keeping pages compressed.** The store would be about a third of the size. But a screen of 50 records sorted by title is on 50 different
  pages, and their photos are on 50 more, so the first screen would unpack about 6 MB in JavaScript. Indexing has to unpack each page once anyway.
- **Indexes that the app declares.** They would make the download cheaper. But the first query of an app that had declared none, or had just
  been upgraded, would block for as long as before, and a new user would meet exactly that.
- **Indexing cells, not views.** That is quicker for a field that no lens touches. But a field's value can come from a lens, a default or its
  neighbours, and only the fold knows. Indexing what the fold gives stays right as the language grows.
- **A lazy array for a result with no limit**, through a Proxy. It would hide the one cost that is left. But a result is immutable, so each one would
  have to keep the lenses, the layers and the chunks of its moment, and `structuredClone` refuses a Proxy.

## Wrong guesses, and a bug

- The first version did not slice the launch, on the guess that hash tables and columns were too cheap to matter. With two photos a record, the
  first query blocked for 189 ms in Node, and for 259 ms with 2,000 edits pending: 63 for the hash tables, 47 for three columns, and 89 for the
  edited records. Sliced, the longest block in the same process was 31 to 51 ms.
- Indexes were first saved after the app had been told that it was synced. An app that closed at once lost them, and built them again at its next launch.
- **Slicing brought a wrong answer, which the audit caught.** Reading the edited records paused while it held a shape. When a catalog entry arrived
  during the pause, the new lenses folded with the old shape, which reads every field as null, and that document was cached. Work that pauses
  now looks its shape up again at each step, and a view throws if it is given a shape of other lenses.

# Text search on a device

**Problem.** A technician could find a record only with a `where` function, which [takes 5.8 s in one block](records-on-disk.md) over 500,000 records. The aim was 20 ms, with no block,
at every version, with pending edits, and with no plain text in an encrypted store.

**Result.** A repeated search takes 2 to 27 ms over titles and notes, so **the aim is met for about half of the searches, and missed for the rest.** [The guide](../docs/search.md#the-index) has the figures.

## The options

All three were given 500,000 records with 43 words each, drawn from 20,000 so that the nth is n times rarer than the first, and a serial number. The machine was busy, and times vary by a third.
The first two were tried in a scratch script, on plain objects. So their times to build leave out decoding and lenses, and their searches leave out making the records.

| | SQLite's FTS5, without content or positions | MiniSearch | **An index for each chunk** |
|---|---|---|---|
| Building | 11 s | 85 s | 18 s |
| Size | 54 MB on disk, with the titles | 1,217 MB in memory | 127 MB on disk, 97 in memory |
| A rare word, ms | 0 to 1 | 1 to 7 | 16 to 34 |
| Two words | 5 to 7 | 39 to 185 | 23 to 36 |
| A common word, by id; by title | 61 to 65; 162 to 174 | 982 to 2,669, unsorted | 2 to 5; 21 to 46 |
| One letter, by id; by title | 139 to 143; 223 to 274 | 2,758 to 3,228, unsorted | 2 to 3; 13 to 17 |

FTS5 is smaller, and far quicker for rare words. But it stores words in plain text beneath the encryption, IndexedDB would need a second engine with other answers, and each query is one block.
Its slow cases are the first letters that anybody types. Its option for indexes of prefixes should help those, and was not tried. MiniSearch needs more memory than a tablet's app has.

So neither library was used. The index of our own is about 150 lines, because chunks never change, and so their indexes need no updates.

## The design

- A chunk's index is a row beside its columns, with a key that starts as theirs do. Encryption, compaction, erasure, leaving a space and a full disk all treat it rightly with no new code.
- A search goes through the same scan as a query, which is now a generator. It marks the rows of each chunk that have the words, and stops at a chunk that cannot reach its page.
- Records with pending edits are read and tested singly, as are those that change while the search has given way. That also makes a live search incremental.
- Words are cut by our own ranges of characters, since `\p` and `Intl.Segmenter` differ between engines. A code is indexed from each of its parts on, with the punctuation removed.
  To cut it into separate words at each digit would have let `LS4 1AB` find `LS1 4AB`.

## The floor, and what is left

A word that no record has costs about 13 ms, which is one binary search in each chunk's index. That is this design's floor, and FTS5 shows that a single dictionary's is under 1 ms.
A small filter of prefixes for each chunk would skip most of them, and let the indexes stay on the disk. It was not built.

To keep the chunks' ranges decoded, where each scan had parsed them again, took a common word by id from 5 to 3 ms, and one letter by title from 29 to 15.

A list's items lie in other chunks than their parent, so a search that names a list reads the records. That is why lists are not among the default fields.

## How it was checked

`test/search.test.ts` compares random searches, single and live, with a plain scan, on four storages, while edits and downloads change the records under them.

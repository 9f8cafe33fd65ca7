# Records and indexes on a device's disk

**Problem.** The SDK read its whole store into memory. With 500,000 records of 500 bytes on SQLite, a cold open to a sorted page took 2.4 s and held 396 MB,
and the first launch after an upgrade took 6 s. The targets are 100 ms, 60 MB, and 200 ms to the first `get` after an upgrade.

**Result.** Memory is met, at 43 MB. The cold open is **missed**, at 170 to 230 ms. The first `get` takes 180 ms, but only after an upgrade that leaves the queried fields alone.
Storages that cannot answer at once still load every space. All figures are from a busy shared machine, in Node 20, with the file in memory. They vary by a third. Nothing was timed in a browser, on Hermes or under encryption.

## The floor

Plain SQLite, with a row for each record and an index made for that one query, takes 3 ms and 6 MB. The SDK opens an empty store in 17 ms.
A row for each record was not built. An app declares no indexes, SQL cannot sort what is encrypted, and IndexedDB is [slow for each row](device-index.md), so it would have been a second design beside the chunks.

## The design

- A large chunk is two rows on every storage: a head with the ids, and the records. An index is two as well: the least and the greatest value of each column, and the columns.
  A storage that has `read` leaves the second of each on the disk, and the SDK keeps the last 64. Other storages load them. The code above the rows is the same.
- A query with a limit sorts the chunks by the first row that each could hold, and stops at one that cannot reach its page. The benchmark's page reads 219 of 1,666 indexes.
- A column is named by its slot and a hash of the versions up to the one that made the slot. So a rename, or a change to another field, leaves it valid. New columns are built in the background, in about 5 s, with no block over 48 ms.
- Every record is still checked at each launch, but in the background, for about 0.5 s of CPU.

## What each change gained

| Change | Commit | Cold open, ms | Its CPU, ms | Held, MB |
|---|---|---|---|---|
| Before | `5388c17e` | 2,360 | 2,650 | 396 |
| A table takes in many chunks at a step. Each step had gone through them all | `a9c3623e` | 1,040 | 1,450 | 393 |
| Records on disk; ranges, and columns that outlast an upgrade. These two were not timed apart | `ab1dffcd`, `684e82e4` | 1,060 | 1,330 | 108 |
| A downloaded page leaves no small chunk, and an array's items have no index | `12afbc32` | 359 | 598 | 86 |
| Sorted chunks need no hash index (115 ms of the profile, then 33); ranges are decoded singly, and the check for damage starts later | `591b9de7`, `72d899bd` | 213 to 272 | 409 to 514 | 48 |
| Rows are passed over by their first key | `8b9c7676` | 196 to 234 | 318 to 398 | 43 |

What is left is spread over the chunks, in code that has not been compiled yet: 60 ms to load 6,700 keys and 13 MB of heads, 60 to check and list them, and 80 for the query.
Heads could stay on the disk too, for perhaps 40 ms. That was not built, because a few thousand updates touch every chunk, and a launch would then read all the heads to find what they have replaced.
To reach 100 ms, that finding would have to be stored, with one sorted index for each order that the app uses.

## What it costs

| | Before | After |
|---|---|---|
| A `get` of a record whose chunk is not in memory | None was | About 0.2 ms |
| A cold open with 2,000 pending edits | 3.1 s, or 1.7 after the first change | 1.0 s |
| A return with 2,000 edits, having missed 2,000: CPU | 1.7 to 2.1 s | 3.0 s, with the check for damage |
| A `where` function over every record | 5.0 to 6.1 s, 850 MB | 5.8 s, 530 MB |
| A cold open once a fifth of the records have been replaced | Not measured | 500 ms |
| The file | 305 to 310 MB | 315 MB |

## Reading while the disk changes

The mirror is behind the disk during the SDK's own commit, and whenever another process has written. A chunk that it names may then be gone.

- A second connection that holds a read transaction would solve both. But an idle process would stop checkpoints, and so keep erased values in the journal.
- To read each chunk into memory before deleting it would take 300 MB at the end of a second download, and would not help another process.
- So a deleted row is only marked, and the last 256 stay. An erasure or a full disk removes them all. A process that finds a row missing, and the revision ahead, catches up.
  A transaction then runs again. A read by the app throws, since a newer record under an older cursor would show a pending addition twice.

## What was not done

**Other storages load every space.** The guide says that a space which is left out of `spaces` keeps its records, and `db.space(name)` reads them synchronously. On IndexedDB, a space that was not loaded would have to read as empty,
which is a wrong answer, or throw, which breaks a component that follows its space in an effect. It needs a new call that an app awaits.

**`open` still waits if an upgrade changes a queried field,** for about 5 s, in slices. If it did not, the app's first `list` would do the same work in one block.

**Without Node's cipher, an encrypted store is loaded whole.** WebCrypto cannot answer at once, and the cipher in JavaScript would have to decrypt 128 KB for each `get`.

## Wrong guesses

- That reading the file was what made opening slow. More than half was a quadratic loop, and to leave the records on the disk at first gained only memory.
- That a download makes full chunks. Half of its pages left a small one, whose index was built again at every launch.
- That keeping each chunk's last four records would make a return cheaper (`ba0ce762`). Its CPU went from 3.0 to 3.3 s, which is within the noise, so it was removed.

## How it was checked

Most tests have too few records to make a large chunk. So `make ordinary` (4,000 saves, seed 90411), `make lifecycle` (seed 90412) and 166 of the SDK's tests were also run on a patched build,
with chunks of 1 KB, all of them read on demand, and a cache of two rows. They passed.

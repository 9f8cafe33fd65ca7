# Long arrays, lists and texts on a device

A device that returned with 2,000 edits to one array of 150 items spent 2 to 2.6 s of CPU, in blocks of up to 200 ms. The target is 1 s and 50 ms, and **it is still missed.**
An append to a list of 1,500 entries took 25 ms. All figures are single runs on a shared machine whose load doubled meanwhile, so compare only those of one row.

## The floor

With a row for each item, plain SQLite does the same work in 10 ms. But 2,000 additions to one sum, which have no long value, already take the SDK 0.5 s. Only half of that is on the main thread.
An array's 2,000 edits add 14 MB in each direction, since each write and each of the leader's results has the whole array.
On the main thread that cost 590 ms to encode and compress, 240 to lay the pending edits, 170 to keep them for a restore, and 150 in SQLite.

## Where a value is spelled as a difference

No rule of merging has changed.

| Place | Decision | Gain by itself |
|---|---|---|
| Memory | Pending writes share the items that they leave alone. A write that lies on the same items as before keeps its result | The longest laying fell from 125 ms to 65. The total fell only to 180, since live queries may take a tenth of the time and so run more often |
| Edits kept for a restore | A value is a difference from the last of its batch. Damage to one now also loses those that rest on it, and never gives a wrong value | Encoding fell from 125 ms to 20, and SQLite from 146 to about 95 |
| Encoding | Each shared item is encoded once | From 160 ms to 80. There is none for edits that are spread over many records |
| The wire | In a column, a value may be a repeat of the last | See below |
| Runs | A run may have 256 KiB unpacked, if it packs into 64 | See below |
| The queue | Not built. A row that rests on another lets one damaged row lose every later edit, and those cannot be had again | |
| The leader's results | Not built. To unpack and skip them is about 150 ms | |

Packing 2,000 insertions in one text, once the code is warm:

| | Runs of 64 KiB | Runs of 256 KiB |
|---|---|---|
| Whole values | 194 ms, 771 KB | 142 ms, 288 KB |
| Repeats | 94 ms, 684 KB | 51 ms, 203 KB |

## Appending to a list

A draft now copies an item only when the app reads it, an append looks only at the last entry, and the view of an entry lasts as long as its record. That took 25 ms to 1.7.
Keeping the entries of a long list in order took it to 0.6. Each append still makes a new frozen array, so side by side it takes 0.55 ms of CPU at 15 entries and 1.0 at 1,500.

## Wrong guesses

- The first repeats gained only a sixth, and were removed (`bae6b7f6`). They compared values from the first byte, and an insertion changes the length, which comes first. Longer runs alone gained little time either, and that showed the mistake.
- The second attempt forgot a short value between two long ones, so its reader would have copied from the wrong one. `long-values.test.ts` fails on that.
- A lower level of compression saved at most a sixth of the time, and cost as much in bytes.
- Listing 48 conflicts in one array takes 3 to 5 ms, but 44 if the app sees the items as rows. To describe each from its row alone made that 29, which did not repay its code. The commit "Describe a conflict about a row from that row alone" has it.

## What is left

Each pending op is still visited whenever its record changes, at 5 to 15 µs. Up to four pushes are built in one task, and a message's results are unpacked as it arrives, which makes the longest blocks.
Edits that are spread over many records have no neighbour to repeat, and gain little.

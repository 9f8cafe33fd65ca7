# Imports of files as people save them

## The problem

Release 0.1 converted each cell by itself, and wrote as it read. Ordinary files lost, doubled or changed rows, and the command exited with 0:
a file with CR line ends gave no records, `25.000` in an `int` field gave 25, a column of row numbers became the ids, `--ignore notes` imported `Notes`,
and a file with no ids was doubled once a spreadsheet had saved `1.50` as `1.5`.

## Options

| Option | Result |
|---|---|
| Refuse every unusual spelling as a bad row | Safe for each row, but `25.000` is not unusual, and half of a file is in before the first doubt |
| Guess a locale from the separator | `1.234` in a file with semicolons is usually 1234, but a database that exports with semicolons means 1.234. It is wrong silently |
| Take the evidence of the whole file | A column of `1,5` would make 1234 of `1.234` in a column that was pasted from elsewhere |
| **Read the file once before writing, and take each column's own evidence** | Chosen. A value that can be read in only one way settles its column. With no such value, or with both kinds, the import stops and names a flag |

One guess remains. A point is the decimal mark in a `number` or `decimal` field of NDJSON, or of a file with commas between its cells. Without that, a clean file of weights such as `1.125` would be refused.

Go's `encoding/csv` was dropped. It knows no CR line ends, and 0.1 already spent 60 lines on putting back the line endings that it changes and on seeking back after an unclosed quote.
Seeking cannot work through a decoder. The reader that replaces it is as long as those repairs were. Decoding is `x/text`'s `BOMOverride`, with no detection.

## Ids for rows that have none

The id is now a hash of what the cells mean, under their folded headings. Ignored columns count, since they may be all that tells two rows apart, and a lost row is worse than a doubled one.
The import also asks for the id that 0.1 would have made. Otherwise the upgrade itself would double every such file.

## Upserts

An upsert reads the space's collection once, and writes only the fields that differ, with the cursor of that read as `seen`. So a second run writes nothing, and an edit made meanwhile is a conflict.
Sending every row as a blind `create` would have needed no read, but fills the log and every device's download with unchanged rows.

At first a changed list went to the server whole, in a `create` with a `base`. The server treats that as a form's save: it keeps items that the author may not have seen, and copies one whose id is taken.
So the import also sent deletes, positions and moves, each added for one bug, and only for the lists at the top of a record. An independent test then found about fifteen more bugs. Most had one of three causes:
the comparison and the write were separate code, items had other rules than records, and the server guessed at what the import knew.

A row and its record are now both read as trees, and one function compares them at every depth. Each op names one record or item by its id. A row that could not come to equal its record is bad before anything is written.
Only a list of plain values is still sent whole. The record is read back if its lists have changed.

We considered an upsert op in the server, which would see hidden values and need no history. It was not built, since an item's move between rows needs the whole file, and it would be a new protocol.

A seeded test plays ten nights of files against technicians' notes at two versions. All 12 of its seeds failed on the earlier design, and 150 pass on this one.

Since release 0.4 a row is compared with [what the last import wrote](upsert-bases.md), if somebody else has written to its record.

Without `--upsert`, a row that differs is named. At first the exit code stayed 0, since we thought that an import could not tell a changed file from an edited record. [The record's history tells](defaults-read-again.md#where-nothing-can-know).

## Cost

A file of 200,000 rows and 8 columns went to one node that shared four busy cores with the command. These are single runs unless there is a range.

| | Wall | The command's CPU |
|---|---|---|
| 0.1 | 10.7 to 11.9 s | 5.4 to 5.7 s |
| With the first reading, and a pattern for every number and time | 15.4 to 18.0 s | 11.5 to 13.2 s |
| With a short path for plain numbers and times | 12.3 s | 7.3 s |

## What is left

Dates as a spreadsheet's serial numbers, years of two digits, and units or currencies in cells are bad rows. Text is compared by code point, so an id or a rule in decomposed Unicode is not the same as its composed form.

# Folds on the leader, and where ledgers and conflicts rest

## The problem

Only the leader folds now, and ships the result. Its pages have three parts with different readers. Devices download the cells. Each device wants
only its own conflicts, and in release 0.1 finding those was 43% of a hot space's leader. Only the server reads the ledger, which holds a record's
history, and grows by about 140 bytes for each edit. The budget for a fold was 11 µs an edit.

## What we built

- A fold is computed from a snapshot while the space goes on taking edits, and is installed in transactions of about 512 KB. Each page has its own
  position, so a fold that loses its leader halfway leaves a sound space, and the next does the rest. Release 0.1's record of an unfinished fold is gone.
- A page keeps its range until it is half as large again as it should be, or has shrunk to an eighth.
- Its conflicts rest in layers, each with one packed section for each author. A fold that only opens conflicts adds a layer, and reads none.
  A download sends the author's sections unopened. So a conflict between two authors is stored twice.
- No index of ids or of children is stored, and no filter for each segment. The leader has its marks. Other readers share one index of the tail, by record,
  which only grows, and they cache each page's children by parent.

## Measurements

`BenchmarkFolds` has a space of 5,000 records (2.6 MB unpacked), and five devices that change one field at a time, unevenly. A fifth of the edits open
a conflict, and none is settled. It times the folds and their installation on one replica in memory. These are three runs each, in turn, on two
cores of a busy machine, where times vary by a fifth. Bytes do not vary.

| | µs an edit | Bytes shipped an edit |
|---|---|---|
| The first 30,000 edits | 8.8, 11.8, 8.7 | 136 |
| **200,000 edits**, about a crew's 90 days | 20.6, 20.6, 17.3 | 284 |
| The same, if ledgers do not lengthen the interval between folds | 42.1, 43.5, 34.7 | 760 |
| The same, if they count in full and not as a quarter | 16.5, 15.7, 16.0 | 175 |
| The same, with one layer of conflicts that every fold rewrites | 24.7, 19.3, 21.7 | 355 |
| **200,000 edits to one record** | 14.0, 16.1, 13.3 | 194 |
| The same, if ledgers do not lengthen the interval | 19.7, 20.8, 20.1 | 388 |

**A young space meets the budget, and one with a full history misses it by nearly twice.** Its ledgers are 28 MB, ten times its records, and each fold
packs them again. In a profile, compression was half of the fold, and most of that was ledgers. Checkpoints of claims were another seventh.

If ledgers do not count toward the interval, the cost of an edit grows with the history for ever. Counting them in full is cheaper still, but the tail
that every download carries would then reach 7.5 MB beside 2.6 MB of records, where with a quarter it reaches 2.4 MB. Downloads are on the critical
path and folds are not, so we chose a quarter.

Layers save a fifth of the bytes. The time that they save is within the noise here.

A whole download of that space, after 40,000 edits, is 1.2 MB and takes the shard 0.67 to 0.86 ms (`BenchmarkDownload`). Reading one record
through a tail of 5,000 edits takes 16 to 18 µs once its page and the tail are cached.

On real nodes, one checked run of `small-storm.yaml` at `d24e9295`, with three nodes and the generator on four shared cores, had no violation. Folds took
12.2 of the 38.6 CPU seconds in the servers' profiles, or 21 µs an edit. Its spaces have only 500 records, so nearly every backlog brings about a fold.
Of that, packing public pages was 3.2 s, checkpoints of claims 2.8, packing ledgers 1.4, installing 1.4, reading the tail 1.0 and packing conflicts 0.5.
Applying commands on all three replicas took 0.9 s, or 1.5 µs an edit. A longer least interval would make that scenario cheaper and change nothing for
spaces of the real size, so we left it.

## History needs a limit of its own

The interval cannot grow for ever, since a fold holds its tail in memory. It stops at 16 MB, which ledgers reach at 256 MB, or about two million edits.
At the 440 edits a second of `hot-crew.yaml` that is 75 minutes. By reasoning, its history would fill the default quota of 4 GiB within a day, and a
counter that is written ten times a second would in nine days have a ledger too large to unpack. The design had thought only of the retention.

So once a space's ledgers are over 256 MB, and over four times its records, the older half of its history expires early. No value changes and no conflict closes. What is lost is what the retention would take later: an amendment no longer repairs what
those ops merged. We rejected a limit for each record, which leaves a hot space of many records unbounded.

## Not built

Histories could rest in layers, as conflicts do, so that a fold only appends to them. By the profile that would save about 40% of a fold in a space with
a full history, nothing in a young one, and would keep the tail short. But the resolver checkpoints a record's claims every 32 ops and needs the
history for that, so nearly every page would still be unpacked. It is the next thing to try, together with a shorter encoding of a history's stamps.

## The benchmarks when the cores changed places

These are for one space of 5,000 records, with disks in memory and no network, on two cores of a shared AMD EPYC. Each is the range of three runs of
`go test ./internal/shard/machine -run '^$' -bench .`.

| | Time | Bytes |
|---|---|---|
| Storing a live edit on three replicas | 31 to 38 µs | 294 in Raft's log |
| Folding, for each of a space's first 30,000 edits | 9 to 12 µs | 136 to each follower |
| Folding, for each of its first 200,000 | 17 to 21 µs | 284 to each follower |
| A whole download | 0.7 to 0.9 ms | 1.2 MB |

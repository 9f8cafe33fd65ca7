# Nodes of two releases in one cluster

## The problem

[The device protocol could grow](growing-protocol.md), but nothing between nodes could. Some forty decoders of commands, calls and rows refused any byte after their last field,
so one new field meant a new format and a stopped cluster. There was a number that rose once every node had been upgraded, and nothing read it.
It was also still 18, as in release 0.1, so the handshake accepted a node with which the new core shares no command.

## How a command gains a field

`go test ./internal/shard/command -bench Encodings` writes and then reads the transaction of one run: a receipt, and an entry of 120 or of 20,000 bytes.
The protobuf side is written by hand on `protowire`, copies no string when it reads, and checks nothing, so generated code would be slower. These are the ranges of five runs on four cores of a busy machine.

| | A live edit | A backlog |
|---|---|---|
| **Fixed fields, and then tagged ones that a reader skips** (chosen) | 367 to 416 ns, 241 bytes | 3.8 to 6.0 µs, 20,123 bytes |
| Protobuf throughout | 460 to 505 ns, 251 bytes | 3.6 to 4.9 µs, 20,134 bytes |

Three earlier runs had protobuf at 7.2 to 8.5 µs for a backlog, against 4.1 to 4.5. That did not repeat, and both spend their time on one copy of the entry.

A storm could afford either, since a command carries a whole run. Speed did not decide it. Protobuf would have meant rewriting forty codecs that had just passed the fault suite,
and it gives one thing more: a new field inside an item of a list. The tagged end took one function of nine lines, and five codecs that ended in an optional or unbounded field had to change.

## An older leader rewrites a row

Our first thought was to keep unknown fields, as protobuf does. But suppose that a later release adds to a writer's row the count of its edits. An older leader adds an edit and keeps the count, which is now wrong, and nobody can tell.
If it drops the field, the row is one that the older release could have written, and every later release must read those anyway. So it drops them, and a field that must not be lost waits behind a gate.
The made-up next release in `lab/compat` has just such a field, and fails on a stale one.

Conflicts are different. Nobody edits one, so their unknown details are kept.

## The gate's first caller

Every node must run every entry of the catalog. So in a mixed cluster, a migration that uses a new operation must not be published through an upgraded node. Publishing now requires the gate of the entry's level.
That showed that rules had no level at all: an older SDK would have been sent a rule that it cannot compile.

## An SDK that is too old

It used to be closed at its Hello, with its edits unsent, though they meant what they always had.

| Option | |
|---|---|
| Close at its first Follow, as 0.1 did for older protocols | Both clients send Follow before Push, so nothing would be delivered |
| Close once it has been silent for a while | The server would guess, and could cut off a slow device that is reading its queue |
| **Say so in Welcome, and let the device hang up when its queue is empty** | Chosen. It needs the device's help, so it had to be in the first SDK that we promise to serve |

## What the test showed

In a rolling upgrade of three nodes with two kills and one step back, at about 500 edits a second, no edit was lost or wrong, and the longest stall was 106, 203, 246, 358 and 1,100 ms in five runs on a busy machine, the last four on two cores. That counts the kills.

Its first run reported twelve conflicts that differed between a device and a download. We had made the next release add a detail whenever it encoded a conflict, even one that each replica and device derives for itself from an overwrite.
That is a change which a real release must not make either: whatever is new about a conflict has to be in the leader's result. With the detail there, the judge found nothing.

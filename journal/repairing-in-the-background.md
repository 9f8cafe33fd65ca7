# Repairing records after an amendment

## The problem

In release 0.1 every reader merged, so an amended lens repaired merged values at the next read. Now the leader merges once, and what it logged stays wrong until the record's history is replayed.
An edit or a move replays the records that it touches. The SDK's tests of amendments failed, because nothing replayed the others.

## The options

None of the losers was built.

| | For | Against |
|---|---|---|
| Replay at each read until somebody writes | Right at once over HTTP | Devices hold no merging code, so they would stay wrong |
| Replay everything before the amendment takes effect | One moment of change | A rollback must reach devices in a second, however much data there is |
| **Sweep in the background, and let the command wait for a few seconds** | On a small cluster the next read is right, as it was. On a large one the command says that it is not yet | Merged values are wrong for a while after plain ones are right |

## How it works

Each space has a row with the last amendment that it was swept for. So the sweep needs no coordinator: it survives a change of leader and a split, and runs again after the restore of an older backup.

It looks in a snapshot, so writers do not wait, and replays each record again in a transaction of at most 64. A record whose replay changes nothing visible is not logged, or every device would be sent
every record that had ever used the lens. A frozen record is left to its destination, and keeps its space unswept in case the move is refused.

The sweep begins with an empty transaction. A replica's catalog can be a moment ahead of its rows, and the snapshot could otherwise lack the last edit that was decided with the wrong lens. That was reasoned, and has no test.

## What it costs

In a profile of a small `bad-monday.yaml`, the sweep took 1.8 s of the servers' 48 s of CPU. Replays on the write path took 7.4 s, and were then [narrowed](marks.md) to the edits that could tell.
A repair now [replays only the amended fields](repairing-a-part.md).

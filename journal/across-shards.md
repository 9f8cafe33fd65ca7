# A push across shards, in a fixed number of commits

## The problem

P5 says that once anybody has seen one of a device's edits decided, nobody later sees an earlier one undecided, on whichever shard. The plain way to keep that is a commit for each change of shard.
A tablet with a tenth of its 2,000 edits in another group changes shard 360 times, and took 5.0 times as long as the plain return. [One entry](one-entry.md) cures that only within a shard.

Suppose that a push has edits for shards A and B in turn, and each shard commits its share at once. Whichever is first shows an edit that is later than one of the other's.
So the other must already be certain to commit, and its readers must wait until it has. Every design has to pay those two prices.

## The options

All but the last were reasoned, and not built.

| Option | Why not |
|---|---|
| Promise order only within a shard | It is a weaker promise |
| B durably queues its raw edits, and decides them when somebody reads | B may then have to stop, as at a moved record, when A has already shown later edits. So B must decide first, and hold its results |
| Parallel commits: all shards stage, and the push is committed once all have | It saves the time of one commit, but takes one more. To learn a push's fate, a shard must ask every other, and any of them can block it |
| B's leader calls A's while it holds its transaction | It is one hop shorter. But the path that recovers from a dead sender would be a second one, and seldom run |
| Let the receipt of the push's last edit be the decision | It needs no new row. But inherited and late edits leave no receipt in their own space, and something must still bar a commit that arrives after its stage was given up |
| **Two-phase commit, in which the last shard's own commit is the decision** | Built |

## The design

[`lead/stage.go`](../internal/shard/lead/stage.go) and [`lead/ruling.go`](../internal/shard/lead/ruling.go) have the protocol, and [`routing/span.go`](../internal/shard/routing/span.go) the sender. Each shard but the last *stages* its transactions, the last commits with a *ruling* in one of its spaces,
the *arbiter*, and the staged spaces are then *released*. Two shards take three commits.

- **There is no new Raft command.** A stage is an ordinary transaction that writes a row, and a release is one that deletes it and carries what it held. So splits, copies and backups needed no change.
- **A stage's name is its space's revision.** We first meant to use random ids, and then rulings would have had to expire, by a clock. Revisions only rise, so an arbiter keeps one row for each staged space, for ever, and that row also bars a late commit.
- **A ruling waits for nothing but a commit.** It is a row of the arbiter's *annex*, which is in the same group but has its own revision and no queue.
- **A space that has been slow takes part in no span for a while,** and a share has half a second. Otherwise slow spaces would keep each other staged.
- **A read waits only for the stages that exist when it begins.** So a read of a whole shard cannot starve. The leader's own chores wait too: a sweep after an amendment must not miss an edit that was decided before it.
- **A share is decided whole or not at all.** If one stops, the sender tries again with the runs before the obstacle. That drops the marks of its spaces, so a push gets three failures, and none after it has met a moved record.
- **The device is answered only after the releases.** A backup or a new epoch drops a stage, since its ruling may be in another moment's copy. The device then still has those edits.
- **A push that seldom changes shard does not pay.** On N shards it is staged only if it has at least 2N + 2 stretches.

## The price

A staged space takes no other transaction, and its readers wait, usually for two commits. If its sender dies, that is a second. If the arbiter's shard then has no quorum, the space waits until it has one, as in any two-phase commit.
To keep that from spreading, a sender first [asks each shard whether it can commit](a-stage-always-ends.md), and stages nothing if one cannot. Pushes that stage one busy space also go one at a time, where those within a shard share a commit.

## Figures

These are single runs on a busy machine, against the plain return of 2,000 edits.

| Shape of `make bench-returns` | Before | Staged in order | Staged at once, from four shards on |
|---|---|---|---|
| `spaces-2-two-shards` | 5.0 | 1.5, 1.5 | 1.4, on the same path |
| `spaces-50`, on 16 shards | 3.5 | 2.0, 1.6 | 1.4 |

With it on, the mean of all 35 shapes was 1.43 in one run, and 1.24 in another whose plain return was disturbed, against 1.56 before.

In order, each push of `spaces-50` spent 160 ms on its 16 shards.

## What went wrong

- **A round waited for itself.** After a split, a node with the old map sent a staged space and its arbiter to the same shard. The round held both queues, and then asked for a ruling. The simulator hung on its third seed. Such a question no longer queues at all.
- **Senders that staged at once waited for each other.** We let the lowest shard's share wait for a rival, since it was the first in order. But its sender already held higher ones. Nothing was wrong afterwards, since a stage is ruled out after a second, and only a test that took 1 to 6 s showed it. That test now has no such limit to save it.

## How it is checked

`go run ./lab/sim/simulate -spans` sends such pushes through storms of faults, while senders and leaders die at any step, two shards are split, and a backup is taken, each just after some space has been staged.
Readers look for an edit that shows before an earlier one. In the end the backup is restored, and every edit must count once.
`go run ./lab/sim/mutate` plants bugs in the protocol, such as a read that does not wait and an arbiter that does not record its refusal. On real processes, `fleet faults --spans` catches the first of those as P5.
Another test kills the arbiter's only node while a space is staged, and frees that space by the node's return, and by an unsafe recovery.

## A second reading

We built a server whose senders wait 0.9 s after staging, and took a real backup in that time. It held the staged row. We restored it into one shard and into three, with an erasure to repeat in the staged space.
The stage was dropped, the erasure went through, and after the tablet's return every record was there, with no edit rejected. That was a trial by hand, and is not a test.
A new test quarantines the arbiter and then the staged space, before and after the ruling. A full disk during a stage has not been tried.
The reading found one stall, between [two devices of one subject](bugs/one-subject-stalls-its-own-span.md).

## The stall that kept it off

For a time this was switched off, because the fault suite had stalled for 35 s on a loaded machine. [A ruling had starved behind its arbiter's other work](bugs/a-ruling-starves-behind-its-arbiter.md).

# A move as an edit

A story of a utility's work orders showed that a move made offline was dropped when the app closed. It was an HTTP request that the SDK held in memory.
It could not set the new technician either, and if the app set her first, the rule on moves no longer allowed the move.

All that follows is reasoned, except where it names a test.

## Where the move waits

| Option | Why not |
|---|---|
| A second queue on the device, sent over HTTP | Each client would need its own rules for order, verdicts, users, retries and restores. The queue of edits has all of those |
| A new frame between pushes | The same, and the gateway would have to keep a device's order between two kinds of frame |
| **An op in an ordinary edit** | Chosen. The clients gained about 30 lines each. Readers of the log skip a tag that they do not know, and a leader of 0.3 rejects it with a reason, so it needs no capability |

The op is the last of its edit. It was the first until we saw that the Go client's other ops name each other by index.

## Making the move and its fields one

A move takes three commits on two shards, and an edit one.

| Order | What goes wrong |
|---|---|
| The fields, then the move | The rule on moves sees the new technician. If the new space refuses the record, the fields have been set |
| Both in the transaction that freezes the record | The new space can still refuse it, and the log already says "applied" |
| The move, then the fields as a late edit | A rule can refuse the fields of a record that has moved |
| **Try the edit, move, and then send it as a late edit** | Chosen. Somebody else's edit between the trial and the arrival could part them, so [the edit now travels with its record](bugs/a-rejected-move-has-moved-its-job.md) |

The last needs no new stored state. The leader that would apply the edit stops instead, the carrier orders the move under a key made from the op, and the edit then follows its record as any late edit does.
So a carrier can die at any step. The leader asks for the move only after it has looked for the edit's receipt, and the transaction that freezes the record looks again. Without that, a slow twin of the carrier could move a record whose device had been told "rejected".

Such an edit is never held. A held edit keeps its token's claims, but not the spaces that it may write, so its release could have moved a record anywhere.

## What a stale move does

If somebody else has moved the record meanwhile, the later move could win, as a write does. But a write that wins opens a conflict, and a move has none. So it is rejected, and kept.
The op lists the targets of its device's earlier pending moves, so that a dispatcher can change her mind offline. That list only says what she meant: the token decides what she may do.

## `move` and `queueMove`

`move` resolved once the record had arrived, and threw if it was refused. To make it resolve early would have let every existing app ignore refusals in silence.
So it keeps its promise and queues underneath, and `queueMove` has the shape of the other edits. A record that the device does not hold has no address there, so that move still goes over HTTP.

Seven tests changed. One no longer expects a form to fail while its job is away. Two of captive portals, and one of a lost answer, now move a record that the device has left, since a queued move makes no request. One expects `rule_refused` with the same reason where it expected `rule_undecided`. Two tests of a restore have the office make the move, since Ana's device would now send it again.

## A form whose record has left

The SDK compares a form with the present record, so the save failed once there was none. The first idea was to pass it the form's own document instead. That would have dropped, in silence, the removal of any entry of a list, since an entry that is not on show needs no delete.
So for the time of the save the record and its entries are put back on show, as the app was last given them. The Go client already kept the cells of the views that it gives out, and needed no change.

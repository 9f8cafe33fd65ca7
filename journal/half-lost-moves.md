# Mending a move of which half was lost

## The problem

`cluster abandon` lets each shard go on from the best copy that is left, so each may be put back to a moment of its own. In the first core that was a known limit.

| Lost | Result |
|---|---|
| The source's freeze | The record is in both spaces, and both take edits |
| The destination's accept | The source has dropped the record. Its pointer leads to a space that points back home, so edits go round for ever |
| The source's finish | Nothing, unless the destination has since replied to a later move. The record is then frozen with no reply to wait for |

## Options

| Option | Why it lost |
|---|---|
| Compare each pair of spaces, and redo or undo their last move | It finds the damage, and is kept for that. But it cannot mend a chain. If A to B to C has lost B's part, sending A's copy to B again doubles the record that C has |
| Rebuild a lost record from the source's log | The log is trimmed, and has no ledger as of the departure |
| Repair in the background, while edits go on | A space that has lost a freeze does not know it. Edits to its stale copy would be acknowledged and then dropped, and new moves would reuse the positions that the repair compares |
| Stop only the spaces that have ever moved anything | The lost move may have been a space's first |
| Note the finished repair in the directory | A node that restarts could then take no edit without the directory, for ever after one recovery |

## The decision

No shard takes a transaction in a new epoch until the repair is done, and each notes that in its own rows. Every space then holds a part of one history. Positions rise along a seat's life, so the highest position that any space knows for an arrival says where the seat last went.
That space keeps it, and all others point there. If it has lost the seat, the space that sent it sends its copy again. For that, a source keeps a copy of what has left it, for the retention. That doubles the storage of a moved record for 90 days, as its log already does, and an erasure has one more place to clear.

Only the seats of spaces on an unsettled route are compared. If all routes are settled, the repair is one read of each shard. The price is that one shard without a leader holds up all edits after a recovery.

A restore runs the same repair. That began as a way to test it: a restore whose parts come from different backups is exactly a torn cluster. It also means that a backup would not need to copy any shard again. It still does, so that a backup is whole by itself and does not depend on copies that may have been erased.

## What the tests found

A job tours three spaces, and eleven combinations of moments are restored. Those passed at the first try. Thinking through the random game found one more case: a source can lose its receipt for an edit which the record has taken along. If the device had not heard the verdict, the edit came again as a new one and a sum counted it twice.
A record that has moved now looks for the key of any device's op from an earlier epoch.

## Half of an edit

The random game then failed once in 48. An edit to two records had survived on one and been lost on the other, since they had been moved apart and only one shard had kept its part. The receipt had travelled with the first, so the device heard "applied".

| Option | Why it lost |
|---|---|
| Have the repair find such edits | It would read the history of every record that has moved, and a record's history has only its own ops, so it could not supply the other half. Only the device has that |
| Distrust a receipt from an earlier epoch, and decide the edit again | A device sends again edits that are older than the retention, whose keys the histories have dropped. A sum would count twice |
| Reject it as `parted` | The user is told, but a rejected edit would have had an effect until somebody retried it. It would also reject whole edits after a restore that lost nothing |
| Apply every returning edit in parts | An edit whose records are apart because a move was undone could then be half refused, where today it is refused whole |

So a guest leaves its receipt on every seat that it writes, and after a recovery its carrier asks each. If one has the edit, it was once applied whole, and the rest is applied where it is missing. That costs a row for each further record of a late edit, and reads only in a cluster that has had a recovery.
The game counts every op exactly again.

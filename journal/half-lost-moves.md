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

One case is left. An edit to two records can survive on one and be lost on the other, if they have since been moved apart and only one shard has kept its part. Its receipt may then say that it is applied. `cluster abandon` is allowed to lose edits, and this is one of them.

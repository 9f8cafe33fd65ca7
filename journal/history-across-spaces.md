# Each space serves its part of a moved record's history

## The problem

A moved record's history began at its arrival, and its old space answered 404. A value that had been overwritten there was only in that space's whole log, although P12 says that the history has it.

## Options

| Option | Outcome |
|---|---|
| Carry the entries in the move | It needs a new format, and makes another copy for erasure to reach. It also shows one crew what another had overwritten |
| Have the node gather the parts that the token may read | A page's cursor would have to span several logs, and one read would depend on several shards |
| **Name the former spaces, and let each answer for itself** | The usual check of access applies, and nothing new is stored |

A seat already remembers the spaces of its last 32 moves. Older ones can be reached by the `movedFrom` of each arrival, as `shapeshift space history` does.
A former space takes the events from its log, as its feed of changes does. It uses its copy of the departed family only to learn which entries the record had.
Once that copy has expired, it gives the record's own events and says that it is not complete. After an erasure it answers 404.

It does so only if asked, with `departed=true`. We first had it answer always. That broke a test of the importer, which follows a record by the `movedTo` of the 404, as the guide tells any program to.

`complete: false` meant both "trimmed" and "arrived", so a reader could not tell a gap from a move. `trimmed` now says the first.

## Limits

A new space's readers learn the names of the record's former spaces. Before, they learned only the last.
An item of an extracted array is looked for in 16 MiB of the departed records. Beyond that, ask for the record that held it.

# A protocol that can grow

## The problem

Apps bundle their SDK, and three or four app versions are live at once. Yet by release 0.1 the device protocol had reached number 7, and a server served only its own number in full.
Each change of a merge rule needed a new number, because devices merged too. Frames grew by optional last fields, but an older reader refused any that it did not know.
Ops had no room at all, so new facts were hidden in the list of edits that an op follows, under numbers that no edit could have.

The new core is meant to be the last change that makes nodes and devices upgrade together. Its bytes need room for what we cannot foresee, and a storm's edit is only about 40 bytes.

## The options

| | An ordinary op pays | Room to grow | |
|---|---|---|---|
| Fixed fields, and a new number for each change | Nothing | None | What 0.1 did |
| Protocol Buffers for everything | A tag for each field, and a length for each write and op | Anywhere | A backlog is packed in columns, which needs a fixed skeleton. It also adds a library to an SDK that must shrink |
| **A fixed skeleton, and one string of tagged details** | One byte, the empty string's length | In each op, cell, record, conflict, effect and verdict | Chosen |

These costs were counted from the encodings. We did not build the second.

The details took the place of the old list of followed edits, so the columns kept their layout. Frames may gain last fields and new kinds, and both are ignored by older readers.

**The leader is the exception.** It rejects an op with a tag that it does not know. To ignore one would apply the op with a meaning that its author did not give it, in silence.
A newer SDK avoids the rejection by reading the server's capabilities first.

## Smaller choices

**An empty result means "as written".** The leader logs a result only for an edit that it rejected, altered or found in conflict. So the bytes that a device packed are stored and forwarded as they came.
The old log replaced a rejected edit's body with a patch. Now the result has the code, and patches are gone.

**A plain overwrite's conflict is one slot number.** A third of a storm's edits overwrite a value that their author had not seen. A whole conflict has two stamps and two values, and the leader
would have to read the record for the lost one. But whoever installs the entry has the record open anyway, and takes the lost side from the cell that is replaced.

**A position is one number, and a stamp carries its epoch beside it.** We considered packing the count of restores into a position's top bits. A record's birth is its position times 4,096, and must stay
below 2^53 because lists are ordered by it. That left 41 bits for both, so either restores or edits would have had a limit that somebody could reach.
We also considered starting each epoch above the highest position in the backup, so that stamps need no epoch. That needs one number agreed across all shards, which an unsafe recovery cannot wait for.

**Devices always send bases.** In 0.1 a device left out the bases that its catalog had no use for, and the server asked again if its own catalog was newer. That was a status, a flag and a retry path in
three places. A base is sent as a splice of the new value, so it is a few bytes.

**A download no longer says which of the device's edits it contains.** The danger is a pending addition to a sum that is shown on top of a copy which already has it. Marks in the download covered only edits to
that space, and not a record that arrives from another. The rule now needs no message. If a copy was installed whole after an edit was made, and the edit has no verdict yet, the device shows the figure as it was written.
That may hide a colleague's addition until the verdict, and never counts one twice.

**A device gets the conflicts of its own id, and not of its user.** Our first draft went by user, so that a second tablet would show them too. But the users of a shared tablet share one copy, and
Bo's download would have dropped Ana's conflicts without a word.

## What went wrong

**Gaps in the log cost a bug at once.** The gateway passed a live change straight to a device if the change's first position was the device's cursor plus 1. With gaps that became "if the position before the change is the cursor".
But the feed also sends bare heads, whose previous position is left at 0, and that is the cursor of a device that follows an empty space. The gateway moved such a device past changes that it never sent.
It showed as tests of the SDK that hung now and then. A zero value had been harmless only because positions count from 1.

**We thought that the catalog's digest had a clause only for old devices,** which leaves out the measured units of lenses, and deleted it. A test showed that devices hold that digest. Units are measured anew by each release, so the clause stays.

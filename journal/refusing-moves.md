# Two more moves are refused

## A family that cannot arrive in one entry

A device installs each entry of the log by itself, and an entry must fit in a frame. A move of 32 to 64 MiB was cut in two, so a device could show the job without some children, for as long as it then stayed offline.

| Option | Outcome |
|---|---|
| Have devices hold the first part back | The SDKs that have shipped would not |
| Raise the limit of a frame | The same, and a larger family would meet it again |
| **Refuse as `too_large`** | The source adds up the same sizes by which the destination would cut, before it freezes anything |

The record stays where it is, takes edits, and moves once it is smaller. The cutting stays for a move that a leader of 0.3 began, and for the repair after an unsafe recovery, which sends many families at once.

## A record with a held edit

A held edit stayed in the old space, and a later one was held in the new. Each space releases its own, so an approval could be judged before its submission, and be refused.

| Option | Outcome |
|---|---|
| Carry held edits in the parcel | Their positions and receipts belong to the old space, and one edit may name records that stay |
| Have the new space ask the old before each release | A seat would have to note devices' edits too, and a release would depend on another shard |
| **Refuse as `rule_undecided`** | The move reads the space's held edits in the transaction that would freeze it |

A late edit is held where its record is. So all that the rules hold for a record is now in one space, and is released in order.
An edit counts if it names any record of the family, even as a parent, and even if it is a program's that only waits for another held edit.

An edit that is held after a restore does not stop a move. It may wait for a record that never returns, and no rule would mend that.
So the code that lets a held edit follow its record stays, for those and for what 0.3 has left. Its tests now freeze the record themselves, as 0.3 did.

The cost is that a broken rule also keeps the records that it has touched from moving, even with a cut-off, until it is mended or an admin applies the edits.
A move is not an edit, so neither refusal holds up a device's queue. Both tests check that.

# A child that a restore has lost, and the erasure of its parent

## The problem

An erasure takes the records that are below its target. A restore can lose a child, whose edits then return from several devices, in any order, or never. The server went by the parent that the child's create names. That was wrong in both directions:

- If the child had since been given to another parent, it was erased with the first, together with everybody's edits, and nobody was told.
- If the create never returned, a colleague's edit said nothing of any parent. Its values stayed among the rejected edits.

The first test of this found a worse bug, which needed no restore. The SDK applied the same reasoning to the creates in its history. So the erasure of a former parent emptied the creator's unsent edits to a living child, and dropped her conflicts about it.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Every op names the parent that its author saw | Each edit to a child pays an address for a rare event. And a create still names the first parent, so the moved child is still erased |
| No lost child is erased. Each op loses its values if the parent that it names is erased | A program's edit to a missing record names no parent, so its values would stay. Both clients would need the rule too |
| The create waits for a change of parent that may come | An erasure has one hour, and a colleague may be away for weeks |
| The device rewrites its create with the present parent | It would change every such create, although that parent may not have returned yet, and nearly always nothing is erased |
| After a restore, each op says where the device's old copy had its record | Chosen. It costs nothing until a restore |

## The rule

A record that the server lacks goes with the parent below which it was **last seen**. An op's ties give the record's ancestors in the old copy, and that copy's cursor. The search for orphans takes the latest word among ties and writes.
A returning op that names an erased parent gets the tie's parent instead. A device infers nothing about a record that was ever born, and waits for the server to name it.

## What cannot be decided

Suppose that the first device to return never saw the change of parent. The server then has exactly the edits that it would have if there had been no such change, and must erase the child within the hour.
That is also what becomes of a change of parent that was made offline. So it now ends in the same way: its author gets `record_erased`, where the op used to be skipped in silence.
So does everybody else whose returning edit wrote to the child. At first only the creator did, and not if her edit also changed living records, since a rejection holds back that work. But the others then lost work with no message, which is worse than a retry.
So each erased record notes whether anybody named it, or it was only inferred to be a child.

## What can be decided

If the erasure came before the restore, its list of children was complete. So the list now has the epoch of each erasure, and a repeat keeps it. A record that existed in that epoch, and is not on the list, had left the parent, and is spared.
It returns with a reference to the erased parent, until the edit that moved it returns too. To hold its create back until then would need a new kind of waiting, for an edit that may never come.

A flag that says "this is a repeat" would not do. An erasure that is ordered between two restores does not know the children that the first has lost.
A device that last saw the child in an earlier epoch than the erasure's proves nothing either, and neither does an erasure that is repeated with `erase record`. Those end as above, with everybody told.

## What the checks found

`make lifecycle` lost an op on seed 51022, before this change. An edit to two records was held in the backup, and later applied, and one of its records was erased. The SDK sent it again without the erased op.
The server's receipt said `record_erased`, and the SDK, which now saw an edit to one record, took the values out of the living one. It no longer draws that conclusion for an edit that had been applied.

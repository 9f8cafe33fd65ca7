# Saving a form that was open during a sync

> **Replaced** in the second core: see [the device's views](device-views.md).

**The problem.** `update(id, values)` compares with the record as it is now. A form that was opened before a colleague's change arrived still holds
the old values, so saving it put them back and deleted the colleague's new photo. No conflict was recorded, because the edit's `seen` was the
device's present cursor. `update(shown, values)` fixes the first half by comparing with `shown`. The question was where to get `seen`.

| Option | Why not |
|---|---|
| A `WeakMap` from each record to the cursor at which it was read | It fails silently for a copy, and forms copy: into a state library, a router's state, or a saved draft. A record also keeps its identity while it is unchanged, so it has no one cursor |
| A hidden property on each record | A symbol does not survive JSON. A visible key would show up in every comparison, export and form |
| `seen` of 0 whenever the record differs from `shown` | Every field that the form writes would conflict with whoever wrote it last, however long ago |
| **Work it out from the values** | Chosen |

For each field that the form changes, the device takes back that field's cells, newest first, until the field reads as it did in `shown`. The
user cannot have seen those cells, so `seen` goes just below the oldest of them. If nobody has changed the field, nothing is taken back, and `seen`
stays at the cursor. Copies and originals go the same way, so there is no second path to get wrong.

It can err in one direction. If the cell that the user saw has been pruned, the field may never read as shown, and then older cells that still
contribute to it count as unseen too. That reports a conflict which did not happen, and never hides one. It also cannot tell that a colleague
changed a value and changed it back, in which case nothing is lost.

Lists are merged three ways by item. A property test checks that both sides' additions and removals survive, and that the form's order wins only
if the user reordered. All of this was reasoned and tested; nothing here was measured.

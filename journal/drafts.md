# From drafts to ops

> **Partly replaced** in the second core. Drafts stand, but an array's items now have ids of their own: see [hidden ids](hidden-ids.md).

**The problem.** Apps assign whole forms and whole lists. Written as given, these destroy what the writer's
version cannot see. In Cambria, an old client that rewrites a photo list blanks the captions. Nothing here was
decided by a measurement.

## Why not Immer

It was the plan. But Immer does not record an assignment of the value that is already there, and sometimes that
assignment is a write: over a pending edit that may yet be rejected, or over the zero that stands in for a
required value. Its patches also address arrays by index, which says nothing about which item is which. A draft
is instead a copy that notes which keys were assigned, in about 20 lines, and ops come from comparing it with
what the device saw.

## Which item is which

By id where there is one. Apps also write `photos.map(({ url }) => ({ url }))`, so an item without an id matches
one that agrees with every field that it gives. Matching the most similar item, or the one at the same index,
was rejected: replacing a photo and keeping its caption would give the new photo the old one's hidden `taken_at`.
A missed match only hides data, since a deleted item can be restored. A wrong match makes up data.

Creating a live id is an update, so `create({ ...record, id })` would have *moved* the original's photos to the
copy. An item that is still in another list now gets a new id.

## Positions

An item that nobody has placed stands by its place in the log. A device's items get a fractional index, and a
longest increasing subsequence picks the most that can stay.

At first an append wrote no position, so that appends from anywhere ended in the order that they arrived. But
inserting between two pending appends then had to move one of them, and the audit saw such an insertion rejected
once in 91,263 edits, because that neighbour had been rejected or deleted. Appends are now placed too. Their keys
count up at a fixed width, since halving the gap would add four characters each time.

Two devices that inserted at one place used to get equal indexes, and [the audit](audit.md#findings) found what
that costs. Each now uses a random part of the gap.

The trap is an unplaced item that is still pending, which a version that sees the list as a collection can make. Its place in the log is not known, so an index made next to it could
end up on the wrong side once it is confirmed. Such items are never used as neighbours: if something has to go
between them they get positions too, below any that the log can still give out. A property test rewrites lists
offline, and checks the order both before and after the server confirms it.

That left a third way to the same rejection, which the audit met once in 61,762 edits: such an item was given a
position, and had been deleted. Having closed two ways one at a time, we changed the rule. An update that only
places a deleted or missing item is dropped when the edit is decided, and the log gets the other ops. We reasoned
about two other cures, and built neither. Logging the op and ignoring it keeps the log exactly as written, but the
fold, snapshots, history and every device would each have to ignore it alike, and the change feed does not know
whether a record was deleted at the time. Sending the positions as edits of their own shows the app rejections of
edits that it never made. The price is that a deleted item which is restored has its old place, not the dropped one.
A live item in a deleted parent still rejects the edit, as any late write to that parent does.

The new rule at first applied to old commands too. A replica that caught up after an upgrade would then have applied
an edit that the others had rejected. So the rule has a command of its own, and the old command keeps the old rule.

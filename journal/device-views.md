# How a device knows what its user had seen

On the second core a device merges nothing. All that it owes the leader is the truth about each save: what changed, and what was on
show. This entry records the choices that the design's models left open, as they were made in `model/pending` and `model/lens`.

## The problem

A form is opened, a sync brings a colleague's write, and the form is saved. The first core worked out afterwards which writes the
form had missed, by taking cells back one at a time until the record read as the form's base (`noteIfStale`). That needed the
cells to be still there, and it had an open bug for a form that outlived a launch. Records must stay plain data, so the form cannot
carry a token.

## A view is a copy of records, and not of a document

| Option | Result |
|---|---|
| Remember the document, with hidden ids | Not built. A document lacks the ids of a scalar list's entries, the array around a row, and whether a zero stands in for null. Each would have been a special case in lowering |
| Keep an undo log of the device's changes, and let a view be a number | Not built. Reads would cost nothing, but a download replaces every record at once, and each reader of a space would have to go through the log |
| Copy the records that a read touches | Built. A view is a `lens.Space`, so lowering runs the same code on an old view as on the present |

The copy is of a record's list of cells, and shares their values. A space keeps 8 different views of each of its last 2,048 to 4,096
records. If a view is gone, the save falls back to its base with no cursor, which can only add conflicts.

A base that lacks a field which the op writes finds no view. Without that rule, a partial base such as `{note: null}` matches an old view,
and a write of the status that the old view had is dropped as unchanged. `TestABaseThatLacksAWrittenFieldIsNoView` has the case.

## A pending difference never shows twice, with no extra state

A pending addition to a sum may show as a difference only if the copy cannot contain it. The plan was a flag on each edit, set when a
download or an arrival replaces its record, which storage would have to keep too. But the op's own cursor says the same thing: if it is at or
after the last download and the record's arrival, the device has read every entry since, and would have met its own stamp. An op
from an old form is judged more strictly than it need be, and shows as written until its verdict.

## A space's cursor says nothing of a record that it lacks

At first every op took the cursor of its space. But a child of a job that is moving is born in the job's new space, whose log only jumps past
the freeze. The old space's cursor can be higher than a colleague's write to that child, which would then count as seen. So an op on a record
with no copy takes the cursor of its pending create, which is no later than its parent's, or else zero.

## Items have no cursors of their own

The model of arrays keeps a cursor for each field of each item that a pending write covers. A tablet that ticks 150 items while a
colleague's writes arrive would send up to 150 exceptions in each op. The leader can read the same from the write's base, so a pending
array keeps one cursor for its slots, like any other write.

## A cell of several slots must remember what it could not translate

A lens that fails remembers its inputs, so that a write to a height does not wipe a width of "about 3". A cell that sets a whole field
runs no lens, so that memory would be lost, and the next write to the height would clear the old width. The cell could have carried the whole memory.
It carries only the values to offer, and the reader rebuilds the memory along the route of the first of those. The law "a wide cell stands
for its field" checks this against the cells that it replaces, through further writes.

## Pins no longer come last

The first core sorted a create's pins after its other cells, and so applying an op needed the catalog. Installing now needs none, and
cells stand in order of slot. The reader instead takes all the cells with the pin's stamp as one write.

## A failed commit rewinds everything

The first Go client undid a failed feed frame, a failed verdict and a failed restore in three different ways. Now any event that cannot be saved
reloads memory from storage, and keeps the identity of the `Edit`s that the app holds. That reads the whole store, which is acceptable only because
it happens when the disk is full. Two things survive a rewind: verdicts that say "applied", and catalog entries. Without them a device
whose feed has taken all its room could never send its queue.

## Evidence and wrong guesses

- The new reader was compared with that of release 0.1 on 280 random histories, in 160,000 reads of documents, untranslated offers and changes.
  The comparison stops at a lens over items or a keyed array, whose ids differ by design.
- I expected that release 0.1 stores a plain cell for any write that has no base and has met nothing. It does not: a write beside a part that holds the separator is kept
  as a merged cell. The comparison stops there too, since that is now the leader's work.
- The comparison found one bug. A formula or a convert whose result is an array of objects failed, because its items were checked for hidden ids before they had been given any.
- A save on top of a backlog takes 12 µs, however long the backlog is (`BenchmarkSaveOnTopOfABacklog`). Settling 50,000 edits one by one takes 0.70 s, against 0.65 s
  in release 0.1 (`BenchmarkBacklog`, one run each). The new client also keeps its applied edits for a restore.

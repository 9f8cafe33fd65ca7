# A cursor says which lenses it was read through

## The problem

A program reads 300 cm as 30 m through a wrong lens. The lens is amended. The program changes a note, and sends the whole record back with the cursor of its read. The depth becomes 3,000 cm, with no conflict.
An amendment moves no position, so the cursor of a read before it equalled that of a read after it. Release 0.3 guessed from the values, and only if a former lens explained at least two numbers.

## What we chose

Every cursor ends in the catalog's revision: those of records, pages and histories, the lines of both feeds of edits, and each `next`. The cursor of the feed of all spaces already had a hash of the lenses, from which the revision is found. An export has no cursor.
The leader compares a save with what the lenses of that revision showed. A value that equals it, in a field that the amendment has changed, is not written.

### The form of the text

During an upgrade, a cursor from a node of 0.4 is given to one of 0.3, and the commands of 0.3 read our headers.

| Option | Outcome |
|---|---|
| A new part, `.c6`, as in the prototype | Release 0.3 answers 400. Its importer drops a cursor that it cannot read in silence, and then has seen nothing |
| That part behind a gate | It protects the nodes, but not the commands. Every replica that writes a line must also be told whether the gate is open |
| **`.r06`** | Release 0.1 wrote `.r` and a position, and later releases read that part and never use it. No position has a leading zero, so the two cannot be confused. No gate is needed |

We gave such a cursor to the program of 0.3, as `seen` and as `after`, and it took both. When 0.3 copies one, it drops the zero, so the cursor names no revision, which is safe. A leader of 0.3 ignores the revision in a draft, and guesses as it always did.

### A cursor that names no revision

That is a bare position, or a cursor that a program stored under 0.3. The log gives the oldest revision that it can have been read at.

| Option | Outcome |
|---|---|
| Take it as read through the present lenses, as the prototype did | Worse than 0.3: a stored cursor makes every depth in a list ten times too large again |
| Keep the guess for those | It keeps 125 lines, and the bug |
| **Make the ops under each lens that it may have had, and refuse if they differ** | The edit is `invalid`, and kept. It takes a position, so even a bare position that is read afterwards is no longer in doubt |

By itself that refused most saves of a whole list that was read after the amendment, with such a cursor, in a space that had no edit between the two. Release 0.3 applies those rightly.
So the ops are compared only if the edit has a value that a former lens alone had shown, or if such a value has been written since the cursor.
We played 300 random saves of a list and 300 of an array, each with a full cursor and with one of 0.3. Their figures came from five that often coincide, and a third met a colleague's write.

| Refuse if the ops differ | Refused, of the 341 that were read after the amendment | Applied with other values than a full cursor gives |
|---|---|---|
| Always | 256 | 0 |
| Only with a value of the wrong lens | 55 | 3. Each had typed the corrected figure over a colleague's, and lost it |
| **Also after a write to such a value** | 108 | 0 |

Another 1,400 saves had four that differed. In each, a list's only item had been given another name and exactly the corrected figure, or had been replaced by such an item.
It was taken for the same item, and kept its hidden value, as it would have after a read through the right lens.

### A reader of changes

A program that keeps a copy uses its last line's cursor for values that it read long before. After an amendment that cursor has the new lenses, and the copy the old ones.
We first meant to let each line inherit the revision of the cursor that the reader gave. But a reader that never stops would then have old lenses for ever, and its every change of a boolean would be dropped.
So a line has the lenses that translated it, and the first after an amendment names every collection as `stale`. A copy that follows the guide is then right before it has such a cursor.
The feed of edits of many spaces does not do that. Its events go to webhooks under fixed ids, and the guide to copies does not use it.

## What the prototype had missed

Each has a test in [saves-across-an-amendment.test.js](../lab/bugs/saves-across-an-amendment.test.js), which failed on the prototype.

- A wrong figure was still written if a colleague had set the field after the amendment, since the two lenses then agreed on the present value. They are now compared at the cursor.
- A wrong figure in one item of an extracted array was written, since that has its own way to ops.
- A wrong formula's value was written, and the field then stopped following the right one.
- A rollback that amends did not count as an amendment. The resolver used the same list, so it did not notice a figure that had been typed over a wrong sum either. In 0.3 a recount of 3 m then left the sum at -1,500 cm, with no conflict. That is mended too, and its test is in [amendments.test.js](../lab/bugs/amendments.test.js).

## What cannot be known

**A save with no `seen` and no `base`.** Program A reads 30 m before the amendment, and sends it back with a note. Program B reads 3 m after it, and its user types 30 and the same note. Reads leave no trace, and may go to any node or come from an export.
So the two requests have the same bytes, and meet the same state. To drop the figure loses B's work, and to refuse it would refuse every deliberate write of that figure for ever.
It is written. If that replaces another writer's value, it is a conflict that keeps the former value, and the test demands this. If the program replaces its own, the history has it.

**An op that sets one field and nothing else** is deliberate by the guide's rule, whatever its cursor.

**A restore that loses an amendment** also loses the lenses through which some program has read. Its cursor is then of another epoch, and has seen nothing of what was written since.

# The leader resolves each write once

## The problem

In release 0.1 every reader merged. A racing write was stored with its base, and each device and replica ran the merge again at every reading.
So the rules for merging were bundled in every app, where they could never be corrected, and had to agree to the bit in Go and TypeScript.
Racing cells could not be pruned either, so each write to a hot field cost more than the last.

## The options

These were modelled in JavaScript on random schemas, before any Go was written. The numbers are the model's.

| Option | What happened |
|---|---|
| A small rule at reading time: each cell has its base, and a part that equals the base's keeps its value | It failed 161 of 300 histories, with conflicts not even judged. A box of 12 on 29 items gave 36. Each cure moved more of the merge into every SDK |
| The leader merges, but only restates a colleague's cell, so that no output of a lens is ever stored | It could express 31% of the merges of parts, and never two old apps' corrections to one address. It did not survive an amendment, since the decision itself depends on the lens |
| The leader merges, and logs cells of one slot only | Round one value, join it with another, split that again and refine a part. No such cells hold the fine values at both ends |
| The leader reads no record for any write that met no other | An address reset a finer value behind its unchanged city |
| A text is cut into the parts that are most like the record's | It corrupted 22 of 1,500 histories. It now follows the record's cuts only if it has as many pieces |
| **The leader cuts a write into changes, makes them, and logs the smallest cell that gives the result** | Built. [The specification](../spec/server.md) has the rules |

The price is that a logged cell may hold the output of a lens, which [storing as written](store-as-written.md) had avoided. So the leader keeps each record's ops for the retention,
and decides them again if a lens is amended. An older merge cannot be repaired, and `migrate impact` lists its record.

## Four smaller decisions

**A write to a deleted record is applied.** Release 0.1 rejected it, which also lost the rest of its edit, and told only one side. To bring the record back would undo a delete unasked.
So the work is kept out of sight, both are told, and keeping the lost side undeletes. A caller of the HTTP API is still refused, since it is there to hear.
The first version treated entities alike, which hid an old app's new order under a deleted customer, with a conflict that the app could not show. So there the order wins, as it did in 0.1.

**A sum's base is checked.** A wrong base silently changes a total for good. To doubt every racing assignment would make sums useless, and to replay the racing writes would cost in proportion to them.
The ledger keeps each sum's figure before every write, and a running total for each writer, so that two binary searches give what the author should have had on show.

**A whole copy may be of any age.** To treat all its differences as unseen would report every honest save. It is doubted only where it goes back to something that the field has held.

**To keep a lost side is a late write.** As an ordinary write it would overwrite whatever came since the conflict. It has the place of the two ops that conflicted, and gives way as a held edit does.
One mechanism so serves settlements, held edits and restores.

## What the real code's laws found

The model's laws were ported, and judge each edit by what its author meant. They passed on 1,000 random schemas, on 1,500 histories with rejections, held edits, restores and trimming,
and on 20,000 in which parts hold separators.
On the way, they and the tests of other packages found these faults.

| Fault | Cause |
|---|---|
| A loss that nobody was told of | To find where a value goes, the resolver strikes it out with "?". A lens that failed on that spoiled its neighbours, which then looked like parts |
| A sum lost its remainder | The model's test for a finest form was wrong when that form lies between two coarser ones |
| A total was one cent off, in 1 history of 200 | A lens truncated a binary fraction of dollars. The sum is now made in cents when the two agree but for rounding |
| Honest figures were doubted | A pending settlement does not show on a device, and a racing create had seen no figure at all |
| A late op brought back a removed word | Its own removal had taken the place of a later one in the ledger |
| A word's claim went to the wrong author | An added phrase can be paired in two ways, and the claims chose another than the merge |
| A cleared text took a colleague's words in silence, in 1 history of 6,000 | Text had slid between parts, and only claims on side effects were left of it |
| A retry counted twice | A held op lost its key when its history expired |

To see whether the tests can fail, 30 rules were then taken out of the code, one at a time. **The stories and laws missed 14 of them,** although they caught all 14 bugs that had been planted in ops.
Four were about text that slides between parts, whose law had not been ported. Porting it found the cleared text above. New stories and tests now catch all but one:
that a writer has not seen text which its own earlier write slid into a part. The model needed 34,455 histories to meet that case.

The judge has one known gap. It stops checking a text once a word in it has been doubled or reordered, since it has no model of where such a word belongs.
